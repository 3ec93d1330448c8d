// Package testutil has the assertions, prerequisites and input data that tests of all packages share.
// It imports no other package of this module.
package testutil

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

// The assertions call t.Helper only on failure, because benchmarks use them in their loops.

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	if err != nil {
		t.Helper()
		t.Fatal(err)
	}
}

// RequireErrorIs ends the test unless actual is or wraps expected.
func RequireErrorIs(t testing.TB, expected, actual error) {
	if !errors.Is(actual, expected) {
		t.Helper()
		t.Fatalf("expected error %v, actual %v", expected, actual)
	}
}

// RequireErrorText ends the test unless the message of actual contains expected.
func RequireErrorText(t testing.TB, expected string, actual error) {
	if actual == nil || !strings.Contains(actual.Error(), expected) {
		t.Helper()
		t.Fatalf("expected an error with %q, actual %v", expected, actual)
	}
}

// RequireEqual ends the test unless expected and actual are deeply equal.
func RequireEqual[Value any](t testing.TB, expected, actual Value) {
	if !reflect.DeepEqual(expected, actual) {
		t.Helper()
		t.Fatalf("expected %.1000s, actual %.1000s", fmt.Sprintf("%#v", expected), fmt.Sprintf("%#v", actual))
	}
}

// RequireContains ends the test unless actual contains each of the expected substrings.
func RequireContains(t testing.TB, actual string, expected ...string) {
	for _, substring := range expected {
		if !strings.Contains(actual, substring) {
			t.Helper()
			t.Fatalf("expected the substring %q, actual %.2000q", substring, actual)
		}
	}
}

// RequireIdentical ends the test unless expected == actual. name identifies the value in the failure message.
func RequireIdentical[Value comparable](t testing.TB, name string, expected, actual Value) {
	if expected != actual {
		t.Helper()
		t.Fatalf("%s: expected %v, actual %v", name, expected, actual)
	}
}
