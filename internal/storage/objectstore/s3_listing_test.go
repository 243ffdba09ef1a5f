package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

func TestListingHasATimeoutForEachPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageCount = 5
		pageNumber := 0
		servePage := func(*http.Request) (*http.Response, error) {
			time.Sleep(callTimeout / 3)
			pageNumber++
			recorder := httptest.NewRecorder()
			fmt.Fprintf(recorder, "<ListBucketResult><IsTruncated>%t</IsTruncated><Contents><Key>a/%d</Key></Contents>"+
				"<NextContinuationToken>%[2]d</NextContinuationToken></ListBucketResult>", pageNumber < pageCount,
				pageNumber)
			return recorder.Result(), nil
		}
		bucket := OpenBucket("s3://bucket/a")
		bucket.getClient = func() (*s3.Client, error) {
			return s3.New(s3.Options{
				Region: "us-east-1", BaseEndpoint: aws.String("http://127.0.0.1:1"), UsePathStyle: true,
				HTTPClient: smithyhttp.ClientDoFunc(servePage),
			}), nil
		}
		if names, err := WithTimeouts(t.Context(), bucket).ListObjects(); len(names) != pageCount || err != nil {
			t.Fatalf("the objects are %q with error %v, expected %d", names, err, pageCount)
		}
	})
}
