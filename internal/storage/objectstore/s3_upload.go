package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/rand"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/palomar-seats/packlog/internal/storage/storeurl"
)

const (
	partSize     = 16 << 20
	maxPartCount = 10_000
	// nonceMetadataKey identifies the call of CreateObject that has created an object.
	nonceMetadataKey = "packlog-nonce"
)

// s3Upload buffers one part. An object of up to one part takes a single PUT.
type s3Upload struct {
	bucket   *Bucket
	name     string
	metadata map[string]string
	buffer   bytes.Buffer
	// uploadID is nil until a multipart upload has begun.
	uploadID *string
	parts    []types.CompletedPart
	// err is the first error of Write, which is final.
	err error
}

// CreateObject implements Store.
func (b *Bucket) CreateObject(name string, write func(io.Writer) error) error {
	if existing, err := b.readMetadata(name); err != nil || existing != nil {
		return cmp.Or(err, fmt.Errorf("create %s in %s: %w", name, b, fs.ErrExist))
	}
	upload := &s3Upload{bucket: b, name: name, metadata: map[string]string{nonceMetadataKey: rand.Text()}}
	err := write(upload)
	if err = cmp.Or(err, upload.err); err == nil {
		err = upload.publishObject()
	}
	if err != nil && upload.uploadID != nil {
		_ = upload.abortUpload() // A failure only wastes space.
	}
	return err
}

func (u *s3Upload) Write(data []byte) (byteCount int, _ error) {
	for u.err == nil && byteCount < len(data) {
		if u.buffer.Len() == partSize {
			u.err = u.uploadPart()
			continue
		}
		size := min(len(data)-byteCount, partSize-u.buffer.Len())
		u.buffer.Write(data[byteCount : byteCount+size])
		byteCount += size
	}
	return byteCount, u.err
}

func encodeDigest(digest [md5.Size]byte) *string {
	return aws.String(base64.StdEncoding.EncodeToString(digest[:]))
}

func (u *s3Upload) uploadPart() error {
	if len(u.parts) == maxPartCount {
		return fmt.Errorf("%s exceeds %d bytes, the limit of an object in %s", u.name, int64(maxPartCount*partSize),
			u.bucket)
	}
	bucket, key := &u.bucket.location.Bucket, u.bucket.getKey(u.name)
	return u.bucket.sendRequest(u.name, u.buffer.Len(), func(ctx context.Context, client *s3.Client) error {
		if u.uploadID == nil {
			created, err := client.CreateMultipartUpload(ctx,
				&s3.CreateMultipartUploadInput{Bucket: bucket, Key: key, Metadata: u.metadata})
			if err != nil {
				return err
			} else if aws.ToString(created.UploadId) == "" {
				return errors.New("the response to the start of an upload has no upload ID")
			}
			u.uploadID = created.UploadId
		}
		partNumber := aws.Int32(int32(len(u.parts) + 1))
		part, err := client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: bucket, Key: key, UploadId: u.uploadID, PartNumber: partNumber,
			Body: bytes.NewReader(u.buffer.Bytes()), ContentMD5: encodeDigest(md5.Sum(u.buffer.Bytes())),
		})
		if err != nil {
			return err
		} else if aws.ToString(part.ETag) == "" {
			return fmt.Errorf("the response to part %d has no ETag", *partNumber)
		}
		u.parts = append(u.parts, types.CompletedPart{ETag: part.ETag, PartNumber: partNumber})
		u.buffer.Reset()
		return nil
	})
}

func (u *s3Upload) publishObject() error {
	if u.uploadID != nil {
		if err := u.uploadPart(); err != nil {
			return err
		}
	}
	bucket, key := &u.bucket.location.Bucket, u.bucket.getKey(u.name)
	var isRefused, isConfirmed bool
	byteCount := u.buffer.Len() + len(u.parts)*minBytesPerSecond // The server gets a second to join each part.
	err := u.bucket.sendRequest(u.name, byteCount, func(ctx context.Context, client *s3.Client) (err error) {
		if u.uploadID == nil {
			digest := md5.Sum(u.buffer.Bytes())
			var output *s3.PutObjectOutput
			output, err = client.PutObject(ctx, &s3.PutObjectInput{
				Bucket: bucket, Key: key, IfNoneMatch: aws.String("*"), Metadata: u.metadata,
				Body: bytes.NewReader(u.buffer.Bytes()), ContentMD5: encodeDigest(digest),
			})
			// The ETag of an object that the server has encrypted is not its MD5.
			isConfirmed = err == nil && strings.Trim(aws.ToString(output.ETag), `"`) == hex.EncodeToString(digest[:])
		} else {
			_, err = client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
				Bucket: bucket, Key: key, IfNoneMatch: aws.String("*"), UploadId: u.uploadID,
				MultipartUpload: &types.CompletedMultipartUpload{Parts: u.parts},
			})
		}
		isRefused = getStatusCode(err)/100 == 4
		return err
	})
	if isConfirmed || err != nil && !isRefused {
		return err
	}
	// The server sends status 200 before it has joined the parts. It also refuses the retry of a successful request
	// whose response was lost.
	existing, readErr := u.bucket.readMetadata(u.name)
	if existing != nil && existing.Metadata[nonceMetadataKey] == u.metadata[nonceMetadataKey] {
		return nil
	}
	return cmp.Or(err, readErr, fmt.Errorf("%s: the upload got status 200, but the bucket does not have its object",
		storeurl.Join(u.bucket.String(), u.name)))
}

func (u *s3Upload) abortUpload() error {
	return u.bucket.sendRequest(u.name, 0, func(ctx context.Context, client *s3.Client) error {
		_, err := client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{
			Bucket: &u.bucket.location.Bucket, Key: u.bucket.getKey(u.name), UploadId: u.uploadID,
		})
		return err
	})
}
