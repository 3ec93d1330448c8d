package api

import (
	"errors"
	"io"

	"github.com/permanode-mesh/pmesh/internal/base/errcode"
)

// uploadReader classifies the errors of a request body. It hides io.ErrUnexpectedEOF, which a caller of
// io.ReadFull could not tell from the regular end of a file.
type uploadReader struct{ body io.Reader }

func (r uploadReader) Read(buffer []byte) (int, error) {
	count, err := r.body.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, errcode.Invalid) {
		err = errcode.Invalid.Errorf("the request body ended early: %s", err.Error())
	}
	return count, err
}
