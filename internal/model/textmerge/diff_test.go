package textmerge

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func TestChangesTransformTheOldLinesIntoTheNew(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		idCount, maxLength := 1+random.IntN(40), 40
		if seed%100 == 0 {
			maxLength = 20 * maxEditsPerRound
		}
		var sides [2][]lineID
		for side := range sides {
			for range random.IntN(maxLength) {
				sides[side] = append(sides[side], lineID(random.IntN(idCount)))
			}
		}
		var actual []lineID
		next := 0
		for _, current := range findChanges(sides[0], sides[1], idCount) {
			actual = append(actual, sides[0][next:current.from.start]...)
			if len(actual) != current.to.start {
				t.Fatalf("seed %d: expected the change %v at new index %d", seed, current, len(actual))
			}
			actual, next = append(actual, sides[1][current.to.start:current.to.end]...), current.from.end
		}
		if actual = append(actual, sides[0][next:]...); !slices.Equal(actual, sides[1]) {
			t.Fatalf("seed %d: expected %v, actual %v", seed, sides[1], actual)
		}
	}
}

func TestThousandsOfDeletionsAmongRepeatedLinesAreFoundExactly(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var oldText, newText strings.Builder
	for index := range 100_000 {
		text := fmt.Sprintln(random.IntN(50))
		oldText.WriteString(text)
		if index%20 != 0 {
			newText.WriteString(text)
		}
	}
	comparison, err := Compare([]byte(oldText.String()), []byte(newText.String()))
	if removedCount, addedCount := comparison.CountLines(); err != nil || removedCount != 5000 || addedCount != 0 {
		t.Fatalf("expected 5000 removed and 0 added lines, actual %d and %d, error %v", removedCount, addedCount, err)
	}
}

func TestHunksHaveContextAndALimit(t *testing.T) {
	spell := func(letters string) []byte { return []byte(strings.Join(strings.Split(letters, ""), "\r\n")) }
	comparison, err := Compare(spell("abcdefghijklm"), spell("aXYcefghijkl"))
	if err != nil {
		t.Fatal(err)
	}
	expected := []Hunk{
		{0, 0, []HunkLine{
			{LineUnchanged, "a"}, {LineRemoved, "b"}, {LineAdded, "X"}, {LineAdded, "Y"}, {LineUnchanged, "c"},
			{LineRemoved, "d"}, {LineUnchanged, "e"}, {LineUnchanged, "f"}, {LineUnchanged, "g"},
		}},
		{9, 9, []HunkLine{{LineUnchanged, "j"}, {LineUnchanged, "k"}, {LineUnchanged, "l"}, {LineRemoved, "m"}}},
	}
	if actual, isTruncated := comparison.GetHunks(13); isTruncated || !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %v, actual %v, truncated: %t", expected, actual, isTruncated)
	}
	if actual, isTruncated := comparison.GetHunks(9); !isTruncated || !reflect.DeepEqual(actual, expected[:1]) {
		t.Errorf("expected %v and truncation, actual %v, truncated: %t", expected[:1], actual, isTruncated)
	}
}

// Anchors trade a shortest result for a readable one, so only inputs without a unique common line are compared.
func TestChangesAmongRepeatedLinesAreAShortestEditScript(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	const idCount = 4
	for range 5000 {
		oldIDs, newIDs := make([]lineID, random.IntN(16)), make([]lineID, random.IntN(16))
		for index := range newIDs {
			newIDs[index] = lineID(random.IntN(idCount))
		}
		for index := range oldIDs {
			oldIDs[index] = lineID(random.IntN(idCount))
		}
		for id, count := range countIDs(oldIDs, idCount) {
			if count == 1 {
				oldIDs = append(oldIDs, lineID(id))
			}
		}
		commonLengths := make([]int, len(newIDs)+1)
		for _, id := range oldIDs {
			previous := slices.Clone(commonLengths)
			for index, other := range newIDs {
				if commonLengths[index+1] = max(commonLengths[index], previous[index+1]); id == other {
					commonLengths[index+1] = previous[index] + 1
				}
			}
		}
		actual := len(oldIDs)
		for _, current := range findChanges(oldIDs, newIDs, idCount) {
			actual -= current.from.length()
		}
		if expected := commonLengths[len(newIDs)]; actual != expected {
			t.Fatalf("%v and %v: expected %d unchanged lines, actual %d", oldIDs, newIDs, expected, actual)
		}
	}
}
