package tarstream

import (
	"archive/tar"
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
	"github.com/permanode-mesh/pmesh/internal/tools/testutil"
)

func TestFileThatShrinksAndThenFailsIsNeverReadWhole(t *testing.T) {
	var stream bytes.Buffer
	size := int64(2 * SmallFileSize)
	testutil.RequireNoError(t, WritePartial(t.Context(), &stream, func(int64) {}, func(*Failure) {}, func(submit func(string, Opener) error) error {
		return submit("cut.xml", func() (Member, error) {
			member := Member{Name: "cut.xml", Size: size, Content: io.NopCloser(iotest.ErrReader(errors.New("changed")))}
			size = 100
			return member, nil
		})
	}))
	var outcomes []string
	testutil.RequireNoError(t, ReadPartial(&stream, func(member Member) error {
		if _, err := io.ReadAll(member.Content); err != nil {
			return err
		}
		outcomes = append(outcomes, "read "+member.Name)
		return nil
	}, func(failure *Failure) error {
		outcomes = append(outcomes, "skipped "+failure.Name)
		return nil
	}))
	testutil.RequireEqual(t, []string{"skipped cut.xml"}, outcomes)
}

func TestStreamMustEndWithItsMarkerAndZeros(t *testing.T) {
	var stream bytes.Buffer
	writer := tar.NewWriter(&stream)
	testutil.RequireNoError(t, writer.WriteHeader(&tar.Header{Name: "a", Size: 1}))
	_, err := writer.Write([]byte{1})
	testutil.RequireNoError(t, errors.Join(err, writer.Close()))
	readStream := func(data []byte) error {
		return Read(iotest.DataErrReader(bytes.NewReader(data)), func(Member) error { return nil })
	}
	for size := range stream.Len() {
		testutil.RequireErrorIs(t, errcode.Invalid, readStream(stream.Bytes()[:size]))
	}
	testutil.RequireErrorIs(t, errcode.Invalid, readStream(slices.Concat(stream.Bytes(), stream.Bytes())))
	testutil.RequireNoError(t, readStream(stream.Bytes()))
	testutil.RequireNoError(t, readStream(slices.Concat(stream.Bytes(), make([]byte, 8192))))
}

// streamedContent can only be copied through WriteTo, which fails after the first byte.
type streamedContent struct{ io.ReadCloser }

func (streamedContent) WriteTo(output io.Writer) (int64, error) {
	count, err := output.Write([]byte{1})
	return int64(count), cmp.Or[error](err, errcode.Incomplete)
}

func TestContentIsCopiedThroughWriteToAndMayFailThere(t *testing.T) {
	var stream bytes.Buffer
	testutil.RequireNoError(t, WritePartial(t.Context(), &stream, func(int64) {}, func(*Failure) {}, func(submit func(string, Opener) error) error {
		return submit("clip", func() (Member, error) {
			return Member{Name: "clip", Size: 2 * SmallFileSize, Content: streamedContent{io.NopCloser(iotest.ErrReader(io.ErrNoProgress))}}, nil
		})
	}))
	testutil.RequireErrorIs(t, errcode.Incomplete, Read(&stream, func(member Member) error {
		_, err := io.ReadAll(member.Content)
		return err
	}))
}
