package recent

import "testing"

func TestMapKeepsItsLastTwoGenerations(t *testing.T) {
	var m Map[string, int]
	for index, key := range []string{"a", "b", "c", "d", "c", "e"} {
		m.Put(key, index+1, 2)
	}
	for key, expected := range map[string]int{"a": 0, "b": 0, "c": 5, "d": 4, "e": 6} {
		if actual, isFound := m.Get(key); actual != expected || isFound != (expected > 0) {
			t.Errorf("key %s: expected %d, actual %d, found: %t", key, expected, actual, isFound)
		}
	}
	m.Delete("c")
	if actual, isFound := m.Get("c"); isFound {
		t.Errorf("expected no value after Delete, actual %d", actual)
	}
}
