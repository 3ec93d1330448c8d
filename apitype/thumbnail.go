package apitype

// Thumbnail is the response of GET /v1/thumbnails/REMOTE.
type Thumbnail struct {
	// JPEG is at most 320 pixels wide and high. It is absent for a file without a picture.
	JPEG []byte `json:"jpeg,omitempty"`
	// Codec is ffmpeg's name for that of the first picture stream, or else the first stream.
	Codec           string  `json:"codec,omitempty"`
	Width           int     `json:"width,omitempty"`
	Height          int     `json:"height,omitempty"`
	DurationSeconds float64 `json:"duration_seconds,omitempty"`
	Timecode        string  `json:"timecode,omitempty"`
	// Problem says why there is no JPEG.
	Problem string `json:"problem,omitempty"`
}
