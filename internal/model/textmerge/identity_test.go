package textmerge

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

// item is a line, a scene or a row. Its id stays the same through edits and moves, and is not in the text.
type item struct {
	id     int
	values []string
}

// model is one version of a document whose items have identities.
type model struct {
	items []item
	// columns is the order in which a table shows the values.
	columns []int
}

type generator struct {
	*rand.Rand
	lastID int
}

func (g *generator) createItem(values ...string) item {
	g.lastID++
	return item{g.lastID, values}
}

func (g *generator) createWord() string {
	word := make([]byte, 6+g.IntN(4))
	for index := range word {
		word[index] = byte('a' + g.IntN(26))
	}
	return string(word)
}

func (g *generator) choose(values ...string) string { return values[g.IntN(len(values))] }

// editItems returns a copy of base with up to three insertions, deletions, changes and, if mayMove, moves.
func (g *generator) editItems(base model, mayMove bool, create func() item, change func(values []string)) model {
	items := slices.Clone(base.items)
	for range 1 + g.IntN(3) {
		switch index, kind := g.IntN(len(items)), g.IntN(6); {
		case kind == 0:
			items = slices.Insert(items, g.IntN(len(items)+1), create())
		case kind == 1:
			items = slices.Delete(items, index, index+1)
		case kind == 2 && mayMove:
			moved := items[index]
			items = slices.Insert(slices.Delete(items, index, index+1), g.IntN(len(items)), moved)
		default:
			items[index].values = slices.Clone(items[index].values)
			change(items[index].values)
		}
	}
	return model{items, slices.Clone(base.columns)}
}

func (g *generator) createVersions(mayMove bool, create func() item, change func(values []string)) (versions [3]model) {
	versions[0].columns = []int{0, 1, 2, 3}
	for range 4 + g.IntN(14) {
		versions[0].items = append(versions[0].items, create())
	}
	versions[1], versions[2] = g.editItems(versions[0], mayMove, create, change), g.editItems(versions[0], mayMove, create, change)
	return versions
}

func (m model) indexValues() map[int][]string {
	values := map[int][]string{}
	for _, current := range m.items {
		values[current.id] = current.values
	}
	return values
}

// mergeByIdentity returns the values of each item of the right result, or nil if the sides contradict each other.
func mergeByIdentity(versions [3]model) map[int][]string {
	base, first, second := versions[0].indexValues(), versions[1].indexValues(), versions[2].indexValues()
	merged := maps.Clone(first)
	maps.Copy(merged, second)
	for id, values := range base {
		if first[id] == nil || second[id] == nil {
			if merged[id] != nil && !slices.Equal(merged[id], values) {
				return nil
			}
			delete(merged, id)
			continue
		}
		merged[id] = nil
		for index, value := range values {
			if first[id][index] != value && second[id][index] != value && first[id][index] != second[id][index] {
				return nil
			}
			merged[id] = append(merged[id], chooseChanged(value, first[id][index], second[id][index]))
		}
	}
	return merged
}

// identityCase is a merge with a check of its result that needs no diff.
type identityCase struct {
	format  Format
	texts   [3]string
	isRight func(result string) bool
}

func hasSameItems(expected map[int][]string, formatItem func([]string) string, actual []string) bool {
	var texts []string
	for _, values := range expected {
		texts = append(texts, formatItem(values))
	}
	slices.Sort(texts)
	return expected != nil && slices.Equal(texts, slices.Sorted(slices.Values(actual)))
}

// createScenesCase numbers its headings by their index, above lines that repeat.
func createScenesCase(g *generator) (c identityCase) {
	versions := g.createVersions(true, func() item { return g.createItem(g.createWord()+"\n", "", "status: todo\n", "") }, func(values []string) {
		if index := 1 + g.IntN(3); index == 2 {
			values[index] = "status: " + g.choose("shot", g.createWord()) + "\n"
		} else {
			values[index] = g.createWord() + "\n"
		}
	})
	heading, afterNumber, separator := g.choose("## ", "## Scene number "), g.choose(". ", ".\n"), g.choose("", "\n")
	formatScene := func(values []string) string { return afterNumber + strings.Join(values, "") + separator }
	for side, version := range versions {
		for index, scene := range version.items {
			c.texts[side] += fmt.Sprint(heading, index+1, formatScene(scene.values))
		}
	}
	c.isRight = func(result string) bool {
		scenes := strings.Split(result, heading)
		for index, scene := range scenes {
			scenes[index] = strings.TrimLeft(scene, "0123456789")
		}
		return scenes[0] == "" && hasSameItems(mergeByIdentity(versions), formatScene, scenes[1:])
	}
	return c
}

// createTableCase sorts rows and swaps columns, below various titles.
func createTableCase(g *generator) identityCase {
	createDate := func() string { return fmt.Sprintf("2027-03-%02d", 1+g.IntN(20)) }
	createRow := func() item {
		return g.createItem(createDate(), g.createWord(), g.choose("day", "night"), g.choose("", "good"))
	}
	versions := g.createVersions(true, createRow, func(values []string) {
		if g.IntN(2) == 0 {
			values[0] = createDate()
		} else {
			values[3] = g.createWord()
		}
	})
	sharedRow, isRowShared, isBaseSorted := createRow(), g.IntN(4) == 0, g.IntN(2) == 0
	title, hasHeader := g.choose("", "Shot list,,,\n", "Shot list\n\n", ",,,\n", "Shot list,unit A,draft,page one\n"), g.IntN(4) > 0
	formatRow := func(columns []int, values []string) string {
		return values[columns[0]] + "," + values[columns[1]] + "," + values[columns[2]] + "," + values[columns[3]] + "\n"
	}
	formatHeader := func(columns []int) string {
		if !hasHeader {
			return title
		}
		return title + formatRow(columns, []string{"date", "scene", "light", "note"})
	}
	c := identityCase{format: FormatTable}
	for side := range versions {
		version := &versions[side]
		if side > 0 && isRowShared {
			version.items = append(version.items, sharedRow)
		}
		if isBaseSorted || side > 0 && g.IntN(6) == 0 {
			slices.SortStableFunc(version.items, func(a, b item) int { return cmp.Compare(a.values[0], b.values[0]) })
		}
		if first, second := g.IntN(4), g.IntN(4); side == 1 && g.IntN(5) == 0 {
			version.columns[first], version.columns[second] = second, first
		}
		c.texts[side] = formatHeader(version.columns)
		for _, row := range version.items {
			c.texts[side] += formatRow(version.columns, row.values)
		}
	}
	c.isRight = func(result string) bool {
		rows, hasPrefix := strings.CutPrefix(result, formatHeader(versions[1].columns))
		return hasPrefix && hasSameItems(mergeByIdentity(versions), func(values []string) string { return formatRow(versions[1].columns, values) }, slices.Collect(strings.Lines(rows)))
	}
	return c
}

// createLinesCase has runs of placeholders. It leaves out what no text can show: edits that cancel each other, and
// different changes that look like the same change on both sides.
func createLinesCase(g *generator) (c identityCase) {
	versions := g.createVersions(false, func() item {
		return g.createItem(g.choose("TBD", "TBD", "ANA", "", g.createWord(), g.createWord()) + "\n")
	},
		func(values []string) { values[0] = g.createWord() + "\n" })
	if !isShortestEdit(versions[0], versions[1]) || !isShortestEdit(versions[0], versions[2]) || haveAddedOrDeletedEqualLines(versions) {
		return createLinesCase(g)
	}
	for side, version := range versions {
		for _, current := range version.items {
			c.texts[side] += current.values[0]
		}
	}
	c.isRight = func(result string) bool {
		expected := mergeByIdentity(versions)
		return expected != nil && isInterleaving(result, expected, versions[1].items, versions[2].items)
	}
	return c
}

// isShortestEdit compares the number of edited items with the Levenshtein distance of the lines.
func isShortestEdit(base, side model) bool {
	distances := make([]int, len(side.items)+1)
	for index := range distances {
		distances[index] = index
	}
	values, editCount := side.indexValues(), 0
	for _, old := range base.items {
		if !slices.Equal(old.values, values[old.id]) {
			editCount++
		}
		delete(values, old.id)
		previous := slices.Clone(distances)
		distances[0]++
		for index, current := range side.items {
			if distances[index+1] = 1 + min(distances[index], previous[index], previous[index+1]); slices.Equal(old.values, current.values) {
				distances[index+1] = previous[index]
			}
		}
	}
	return editCount+len(values) == distances[len(side.items)]
}

// haveAddedOrDeletedEqualLines reports whether the sides inserted, or deleted, different items with equal values.
func haveAddedOrDeletedEqualLines(versions [3]model) bool {
	subtract := func(from, other model) []item {
		values := other.indexValues()
		return slices.DeleteFunc(slices.Clone(from.items), func(current item) bool { return values[current.id] != nil })
	}
	haveEqualValues := func(first, second []item) bool {
		return slices.ContainsFunc(first, func(a item) bool {
			return slices.ContainsFunc(second, func(b item) bool { return a.id != b.id && slices.Equal(a.values, b.values) })
		})
	}
	base, first, second := versions[0], versions[1], versions[2]
	return haveEqualValues(subtract(base, first), subtract(base, second)) || haveEqualValues(subtract(first, base), subtract(second, base))
}

// isInterleaving reports whether text has the expected lines in an order that agrees with both sides.
func isInterleaving(text string, expected map[int][]string, first, second []item) bool {
	for _, pair := range [][2][]item{{first, second}, {second, first}} {
		own, other := pair[0], pair[1]
		if len(own) == 0 {
			continue
		}
		if expected[own[0].id] == nil {
			return isInterleaving(text, expected, own[1:], other)
		}
		otherIndex := slices.IndexFunc(other, func(current item) bool { return current.id == own[0].id })
		if rest, hasPrefix := strings.CutPrefix(text, expected[own[0].id][0]); otherIndex == 0 {
			return hasPrefix && isInterleaving(rest, expected, own[1:], other[1:])
		} else if otherIndex < 0 && hasPrefix && isInterleaving(rest, expected, own[1:], other) {
			return true
		}
	}
	return text == "" && len(first)+len(second) == 0
}

func TestNoMergeLosesDuplicatesOrDisplacesAnEdit(t *testing.T) {
	for name, createCase := range map[string]func(*generator) identityCase{"Lines": createLinesCase, "Scenes": createScenesCase, "Table": createTableCase} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			caseCount, mergeCount, wrongCount := testutil.SelectSize(10_000, 200_000), 0, 0
			for seed := range uint64(caseCount) {
				c := createCase(&generator{Rand: rand.New(rand.NewPCG(seed, 0))})
				result, err := Merge(c.format, []byte(c.texts[0]), []byte(c.texts[1+seed%2]), []byte(c.texts[2-seed%2]))
				if err != nil {
					continue
				}
				if mergeCount++; !c.isRight(string(result)) {
					if wrongCount++; wrongCount <= 5 {
						t.Errorf("seed %d: the versions\n%q\n%q\n%q have the wrong merge\n%q", seed, c.texts[0], c.texts[1], c.texts[2], result)
					}
				}
			}
			t.Logf("%d of %d cases merge, %d wrongly", mergeCount, caseCount, wrongCount)
			if mergeCount < caseCount/10 {
				t.Errorf("expected at least %d merges, actual %d", caseCount/10, mergeCount)
			}
		})
	}
}
