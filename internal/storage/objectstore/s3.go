package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/palomar-seats/packlog/internal/storage/storeurl"
)

// Bucket is a Store of the objects directly under one prefix of an S3 bucket.
type Bucket struct {
	location  storeurl.S3
	url       string
	getClient func() (*s3.Client, error)
}

// OpenBucket does no I/O. If storeURL is invalid, each call on the result fails.
func OpenBucket(storeURL string) *Bucket {
	location, err := storeurl.ParseS3(storeURL)
	return &Bucket{location, location.String(), sync.OnceValues(func() (*s3.Client, error) {
		if err != nil {
			return nil, err
		}
		return newS3Client(location)
	})}
}

func (b *Bucket) String() string { return b.url }

func (b *Bucket) getKey(name string) *string { return aws.String(b.location.GetKeyPrefix() + name) }

// readMetadata returns nil if the object or the bucket is missing, which a response to HEAD does not distinguish.
func (b *Bucket) readMetadata(name string) (output *s3.HeadObjectOutput, err error) {
	err = b.sendRequest(name, 0, func(ctx context.Context, client *s3.Client) (err error) {
		output, err = client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.location.Bucket, Key: b.getKey(name)})
		if getStatusCode(err) == http.StatusNotFound {
			return nil
		} else if err != nil {
			return err
		}
		return b.checkIsObject(ctx, client, name, output.Metadata,
			*cmp.Or(output.ContentLength, aws.Int64(unknownSize)))
	})
	if err != nil {
		return nil, err
	}
	return output, nil
}

// ReadObject implements Store. It repeats a request whose response body was interrupted, which the SDK does not.
func (b *Bucket) ReadObject(name string, offset int64, size int) (data []byte, err error) {
	input, byteCount := &s3.GetObjectInput{Bucket: &b.location.Bucket, Key: b.getKey(name)}, wholeObjectBytes
	if size != WholeObject {
		input.Range, byteCount = aws.String(fmt.Sprintf("bytes=%d-%d", offset, offset+int64(max(size, 1))-1)), size
	}
	for attemptCount, isInterrupted := 0, true; isInterrupted && attemptCount < maxAttemptCount; attemptCount++ {
		data, isInterrupted = nil, false
		err = b.sendRequest(name, byteCount, func(ctx context.Context, client *s3.Client) error {
			output, err := client.GetObject(ctx, input)
			if getStatusCode(err) == http.StatusRequestedRangeNotSatisfiable {
				return nil
			} else if err != nil {
				return err
			}
			defer output.Body.Close()
			if offset > 0 && !strings.HasPrefix(aws.ToString(output.ContentRange), fmt.Sprintf("bytes %d-", offset)) {
				return fmt.Errorf("the server ignored the range %s", *input.Range)
			}
			objectSize := getObjectSize(output)
			if err := b.checkIsObject(ctx, client, name, output.Metadata, objectSize); err != nil {
				return err
			}
			var body io.Reader = output.Body
			if size != WholeObject {
				body = io.LimitReader(body, int64(size))
			}
			var buffer bytes.Buffer
			buffer.Grow(min(max(int(aws.ToInt64(output.ContentLength)), 0), byteCount) + bytes.MinRead)
			if _, err = buffer.ReadFrom(body); err == nil && buffer.Len() != size {
				err = b.checkObjectEnd(name, objectSize, offset+int64(buffer.Len()))
			}
			if err == nil {
				data = buffer.Bytes()
			}
			isInterrupted = err != nil && ctx.Err() == nil
			return err
		})
	}
	return data, err
}

// getObjectSize returns the size of the whole object, or unknownSize.
func getObjectSize(output *s3.GetObjectOutput) int64 {
	_, sizeText, isRange := strings.Cut(aws.ToString(output.ContentRange), "/")
	if objectSize, err := strconv.ParseInt(sizeText, 10, 64); err == nil {
		return objectSize
	} else if !isRange && output.ContentLength != nil {
		return *output.ContentLength
	}
	return unknownSize
}

// checkObjectEnd fails unless the object has endOffset bytes. The HTTP client cannot detect the truncation of a body
// without Content-Length, and a caller would copy the truncated object, or replace it as corrupt.
func (b *Bucket) checkObjectEnd(name string, objectSize, endOffset int64) error {
	if objectSize == unknownSize {
		metadata, err := b.readMetadata(name)
		if metadata == nil {
			return cmp.Or(err, errors.New("the object was deleted during the read"))
		}
		objectSize = aws.ToInt64(metadata.ContentLength)
	}
	if endOffset != objectSize {
		return fmt.Errorf("the response ends at byte %d of %d", endOffset, objectSize)
	}
	return nil
}

// DeleteObject implements Store. Status 403 gives fs.ErrPermission, as a write-once directory does. It erases
// the versions of the object if the bucket permits that.
func (b *Bucket) DeleteObject(name string) error {
	isConfirmed, isForbidden, isVersioned := false, false, false
	err := b.sendRequest(name, 0, func(ctx context.Context, client *s3.Client) error {
		output, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.location.Bucket, Key: b.getKey(name)})
		if isForbidden = getStatusCode(err) == http.StatusForbidden; err == nil {
			response, isHTTP := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response)
			isConfirmed = isHTTP && response.StatusCode == http.StatusNoContent
			isVersioned = aws.ToBool(output.DeleteMarker)
		}
		return err
	})
	if isVersioned {
		_ = b.eraseObjectVersions(name) // The EraseVersions of a prune repeats that, and reports a failure.
	}
	if isConfirmed || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if isForbidden {
		return fmt.Errorf("%w (%w)", err, fs.ErrPermission)
	} else if err != nil {
		return err
	}
	existing, err := b.readMetadata(name)
	if existing != nil {
		return fmt.Errorf("%s: the object exists after its deletion", storeurl.Join(b.String(), name))
	}
	return err
}

// ListObjects implements Store.
func (b *Bucket) ListObjects() ([]string, error) {
	names, _, err := b.ListEntries()
	return names, err
}

// ListEntries is ListObjects that also returns the next segment of each longer key. A prefix without keys gives
// fs.ErrNotExist. A missing bucket gives another error, since no upload creates it.
func (b *Bucket) ListEntries() (objectNames, subdirectoryNames []string, _ error) {
	prefix := b.location.GetKeyPrefix()
	input := &s3.ListObjectsV2Input{Bucket: &b.location.Bucket, Prefix: &prefix, Delimiter: aws.String("/")}
	var keys []string
	for isTruncated := true; isTruncated; {
		err := b.sendRequest("", 0, func(ctx context.Context, client *s3.Client) error {
			page, err := listPage(ctx, client, input)
			if err != nil {
				return err
			}
			keys, isTruncated = append(keys, decodeKeys(page)...), aws.ToBool(page.IsTruncated)
			token := aws.ToString(page.NextContinuationToken)
			if isTruncated && (token == "" || token == aws.ToString(input.ContinuationToken)) {
				return errors.New("the listing is truncated and has no new continuation token")
			}
			input.ContinuationToken = &token
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	if len(keys) == 0 {
		return nil, nil, fmt.Errorf("%s: %w", b, fs.ErrNotExist)
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		switch name, isSubdirectory := strings.CutSuffix(strings.TrimPrefix(key, prefix), "/"); {
		case name == "":
		case isSubdirectory:
			subdirectoryNames = append(subdirectoryNames, name)
		default:
			objectNames = append(objectNames, name)
		}
	}
	return objectNames, subdirectoryNames, nil
}

// decodeKeys returns the keys and the common prefixes of page.
func decodeKeys(page *s3.ListObjectsV2Output) (keys []string) {
	for _, object := range page.Contents {
		keys = append(keys, aws.ToString(object.Key))
	}
	for _, common := range page.CommonPrefixes {
		keys = append(keys, aws.ToString(common.Prefix))
	}
	for index, key := range keys {
		if decoded, err := url.QueryUnescape(key); err == nil && page.EncodingType == types.EncodingTypeUrl {
			keys[index] = decoded
		}
	}
	return keys
}
