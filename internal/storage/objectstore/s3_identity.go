package objectstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// The SDK takes any response with status 200 for a success, also the maintenance page of a proxy, which may have an
// ETag and honor a range. So each result needs evidence that only the S3 server can give.

// unknownSize is the object size of a response that does not state it.
const unknownSize = -1

// listPage fails unless the response is a listing. The SDK accepts an empty body, and any XML document.
func listPage(ctx context.Context, client *s3.Client, input *s3.ListObjectsV2Input) (*s3.ListObjectsV2Output, error) {
	input.EncodingType = types.EncodingTypeUrl // XML cannot represent every key.
	page, err := client.ListObjectsV2(ctx, input)
	if err == nil && page.IsTruncated == nil {
		return nil, errors.New("the response is not an S3 listing")
	}
	return page, err
}

// checkIsObject fails unless a response to GET or HEAD, with metadata and objectSize, describes the object name. One
// that another program has copied may lack the nonce, and is then compared with its entry in a listing.
func (b *Bucket) checkIsObject(
	ctx context.Context, client *s3.Client, name string, metadata map[string]string, objectSize int64,
) error {
	if metadata[nonceMetadataKey] != "" {
		return nil
	}
	key := b.getKey(name)
	page, err := listPage(ctx, client,
		&s3.ListObjectsV2Input{Bucket: &b.location.Bucket, Prefix: key, MaxKeys: aws.Int32(1)})
	if err != nil {
		return err
	}
	index := slices.Index(decodeKeys(page)[:len(page.Contents)], *key)
	if index < 0 {
		return errors.New("the response describes an object that the bucket does not list")
	}
	if listedSize := aws.ToInt64(page.Contents[index].Size); objectSize != unknownSize && objectSize != listedSize {
		return fmt.Errorf("the response describes an object of %d bytes, and the bucket lists %d", objectSize,
			listedSize)
	}
	return nil
}
