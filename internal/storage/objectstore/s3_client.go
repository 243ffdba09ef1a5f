package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/palomar-seats/packlog/internal/storage/storeurl"
	"github.com/palomar-seats/packlog/internal/storage/vfs"
)

const (
	accessKeyVariable    = "AWS_ACCESS_KEY_ID"
	secretKeyVariable    = "AWS_SECRET_ACCESS_KEY"
	sessionTokenVariable = "AWS_SESSION_TOKEN"
	credentialVariables  = accessKeyVariable + " and " + secretKeyVariable

	maxAttemptCount = 3
	maxRetryDelay   = 500 * time.Millisecond
)

// getHTTPClient returns the connection pool of all buckets. A redirect would send the session token to another host.
var getHTTPClient = sync.OnceValue(func() *http.Client {
	return &http.Client{
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			Proxy: http.ProxyFromEnvironment, DisableCompression: true, MaxIdleConnsPerHost: 16,
			IdleConnTimeout: callTimeout, TLSHandshakeTimeout: callTimeout / 2, ResponseHeaderTimeout: callTimeout / 2,
		},
	}
})

// newS3Client takes credentials only from the environment, so it contacts no host but the store's.
func newS3Client(location storeurl.S3) (*s3.Client, error) {
	credentials := aws.Credentials{
		AccessKeyID: os.Getenv(accessKeyVariable), SecretAccessKey: os.Getenv(secretKeyVariable),
		SessionToken: os.Getenv(sessionTokenVariable),
	}
	if !credentials.HasKeys() {
		return nil, fmt.Errorf("%s needs credentials; set %s", location, credentialVariables)
	}
	options := s3.Options{
		Region: cmp.Or(location.Region, os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), "us-east-1"),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return credentials, nil
		}),
		HTTPClient: getHTTPClient(),
		// Not every provider has the SDK's default checksums. Each upload has a Content-MD5 instead.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		Retryer: retry.AddWithErrorCodes(retry.NewStandard(func(options *retry.StandardOptions) {
			options.MaxAttempts, options.MaxBackoff = maxAttemptCount, maxRetryDelay
			options.RateLimiter = ratelimit.None
		}), "ConditionalRequestConflict"),
	}
	endpoint := cmp.Or(location.Endpoint, os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	if endpoint != "" {
		if !storeurl.IsValidEndpoint(strings.TrimSuffix(endpoint, "/")) {
			return nil, errors.New("AWS_ENDPOINT_URL_S3 or AWS_ENDPOINT_URL is invalid, expected https://HOST[:PORT]")
		}
		options.BaseEndpoint, options.UsePathStyle = &endpoint, true
	}
	return s3.New(options), nil
}

// sendRequest bounds send, which transfers up to byteCount bytes, by a timeout. See convertError for its errors.
func (b *Bucket) sendRequest(name string, byteCount int, send func(context.Context, *s3.Client) error) error {
	client, err := b.getClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), computeTimeout(byteCount))
	defer cancel()
	if err := send(ctx, client); err != nil {
		return fmt.Errorf("%s: %w", storeurl.Join(b.String(), name), convertError(err))
	}
	return nil
}

func getStatusCode(err error) int {
	if failure, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse {
		return failure.HTTPStatusCode()
	}
	return 0
}

// convertError returns an error of Store, or one that wraps nothing: a truncated response must not match
// io.ErrUnexpectedEOF, which means a truncated object. It removes the credentials that a server may have echoed.
func convertError(err error) error {
	code, message := "", err.Error()
	if failure, isAPIError := errors.AsType[smithy.APIError](err); isAPIError {
		code, message = failure.ErrorCode(), failure.ErrorCode()+": "+failure.ErrorMessage()
	} else if failure, isSendError := errors.AsType[*smithyhttp.RequestSendError](err); isSendError {
		message = cmp.Or(errors.Unwrap(failure.Err), failure.Err).Error()
	}
	switch statusCode := getStatusCode(err); {
	case code == "NoSuchKey":
		return fs.ErrNotExist
	case statusCode == http.StatusPreconditionFailed:
		return fs.ErrExist
	case statusCode == http.StatusInsufficientStorage || strings.HasSuffix(code, "QuotaExceeded"):
		return vfs.ErrNoSpace
	case errors.Is(err, context.DeadlineExceeded):
		return errors.New("the request timed out")
	}
	for _, variable := range []string{sessionTokenVariable, secretKeyVariable, accessKeyVariable} {
		if value := os.Getenv(variable); value != "" {
			message = strings.ReplaceAll(message, value, "[redacted]")
		}
	}
	return fmt.Errorf("%.500s", message)
}
