package bench

import (
	"encoding/binary"
	"fmt"
	"math"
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

// documentKind is a format of generated files.
type documentKind struct {
	name string
	// generate returns size bytes that differ in each call.
	generate func(size int) []byte
}

var (
	kindSource  = documentKind{"source text", generateSourceText}
	kindXML     = documentKind{"XML", generateProjectXML}
	kindCSV     = documentKind{"CSV", generateShotList}
	kindWAV     = documentKind{"WAV", generateSound}
	kindFrames  = documentKind{"uncompressed frames", generateFrames}
	kindFootage = documentKind{"compressed data", generateRandomBytes}
)

// generateSourceText returns functions whose identifiers have a Zipf distribution.
func generateSourceText(size int) []byte {
	identifiers := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.2, 4, 20000)
	words := []string{"frame", "clip", "index", "count", "buffer", "track", "sample", "offset", "node", "result", "layer"}
	drawName := func() string {
		id := int(identifiers.Uint64())
		return fmt.Sprintf("%s_%s%.0d", words[id%len(words)], words[id/len(words)%len(words)], id/len(words)/len(words))
	}
	forms := []string{"\ndef %s(self, %s, %s):\n", "    %s = %s(%s)\n", "    if %s is not None and %s > %s:\n", "        return %s.%s[%s]\n", "    for %s in %s.%s:\n"}
	var text []byte
	for len(text) < size {
		text = fmt.Appendf(text, forms[rand.IntN(len(forms))], drawName(), drawName(), drawName())
	}
	return text[:size]
}

func generateShotList(size int) []byte {
	remarks := []string{"good", "false start", "boom in frame", "", "", "soft focus"}
	var table []byte
	for index := 0; len(table) < size; index++ {
		table = fmt.Appendf(table, "%d,A%03d_C%03d.mov,%02d:%02d:%02d:%02d,%d,%.1f,%s\r\n",
			index, index/80, index%80, index/400%24, rand.IntN(60), rand.IntN(60), rand.IntN(24), rand.IntN(9000), 1.4*float64(1+rand.IntN(8)), remarks[rand.IntN(len(remarks))])
	}
	return table[:size]
}

// generateSound returns 16-bit samples of a quiet tone with noise.
func generateSound(size int) []byte {
	var samples []byte
	for phase := 0.0; len(samples) < size; phase += 0.03 {
		samples = binary.LittleEndian.AppendUint16(samples, uint16(int16(1500*math.Sin(phase)*math.Sin(phase/900)+30*rand.NormFloat64())))
	}
	return samples[:size]
}

// generateFrames returns rows of 8-bit RGB pixels with gradients and grain.
func generateFrames(size int) []byte {
	const rowSize = 3 * 1920
	pixels := make([]byte, size)
	for index := range pixels {
		pixels[index] = byte(40 + index%3*25 + index%rowSize/120 + index/rowSize%1080/12 + rand.IntN(4))
	}
	return pixels
}
