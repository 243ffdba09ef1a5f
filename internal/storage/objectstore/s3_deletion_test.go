package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/palomar-seats/packlog/internal/testsupport/require"
)

// The uploader ends its merges at fs.ErrPermission. The feed takes a listing with that error for an empty one.
func TestOnlyAForbiddenDeletionIsAPermissionError(t *testing.T) {
	bucket := OpenBucket("s3://bucket/a")
	bucket.getClient = func() (*s3.Client, error) {
		return s3.New(s3.Options{
			Region: "us-east-1", BaseEndpoint: aws.String("http://127.0.0.1:1"), UsePathStyle: true,
			HTTPClient: smithyhttp.ClientDoFunc(func(*http.Request) (*http.Response, error) {
				recorder := httptest.NewRecorder()
				recorder.WriteHeader(http.StatusForbidden)
				fmt.Fprint(recorder, "<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>")
				return recorder.Result(), nil
			}),
		}), nil
	}
	require.ErrorIs(t, bucket.DeleteObject("b"), fs.ErrPermission, "AccessDenied")
	if _, err := bucket.ListObjects(); err == nil || errors.Is(err, fs.ErrPermission) {
		t.Errorf("the listing has error %v, expected one that is not fs.ErrPermission", err)
	}
}
