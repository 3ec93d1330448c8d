package units

import "time"

// ConvertToUnixNano is time.Time.UnixNano, except that it saturates before the year 1678 and after 2262.
func ConvertToUnixNano(value time.Time) int64 { return int64(value.Sub(time.Unix(0, 0))) }
