package bench

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// generateProjectXML returns size bytes that resemble an editing project: repeated markup around unique ids and numbers.
func generateProjectXML(size int) []byte {
	const ticksPerFrame = 10594584000
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	parameters := []string{"Opacity", "Scale", "Rotation", "Position", "Anchor", "Exposure"}
	var document []byte
	for index := 0; len(document) < size; index++ {
		start := random.Int64N(1e6) * ticksPerFrame
		document = fmt.Appendf(document, `	<VideoClipTrackItem ObjectID="%d" ClassID="368b0406-29e3-4923-9fcd-094fbf9a1089" Version="6">
		<ClipTrackItem Version="8">
			<TrackItem Version="3"><Start>%d</Start><End>%d</End></TrackItem>
			<SubClip ObjectRef="%d"/>
			<Name>A%03d_C%03d.mov</Name>
			<ClipID>%016x-%016x</ClipID>
		</ClipTrackItem>
`, index, start, start+random.Int64N(500)*ticksPerFrame, random.IntN(20000), random.IntN(40), random.IntN(99), random.Uint64(), random.Uint64())
		for _, parameter := range random.Perm(len(parameters))[:random.IntN(5)] {
			value := []float64{0, 100, random.Float64()}[random.IntN(3)]
			document = fmt.Appendf(document, "\t\t<Parameter Name=%q Value=\"%.4g\" IsTimeVarying=\"false\"/>\n", parameters[parameter], value)
		}
		document = append(document, "\t\t<FrameRect>0,0,3840,2160</FrameRect>\n\t</VideoClipTrackItem>\n"...)
	}
	return document[:size]
}

// insertDigits returns document with 10 more bytes at a random offset.
func insertDigits(document []byte) []byte {
	offset := rand.IntN(len(document))
	return slices.Concat(document[:offset], fmt.Appendf(nil, "%010d", rand.Int64N(1e10)), document[offset:])
}
