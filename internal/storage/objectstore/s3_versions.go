package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// A deletion in a versioned bucket only adds a delete marker. The content stays as a noncurrent version.

const (
	// maxErasureEntryCount bounds the work of one EraseVersions.
	maxErasureEntryCount = 100
	// nullVersionID is reused while versioning is suspended, so it may name a newer object by the time of a request.
	nullVersionID = "null"
)

// ErrVersionsKept means that a store keeps the content of a deleted object.
var ErrVersionsKept = errors.New("the bucket is versioned and keeps the content of deleted objects")

// Erasure selects deleted objects, and holds the progress of EraseVersions.
type Erasure struct {
	// The names start with Prefix and precede EndName, which is the name of an existing object.
	Prefix, EndName string
	IsSelected      func(name string) bool
	IsDone          bool
	lastName        string
}

type versionEraser interface{ eraseVersions(*Erasure) error }

// EraseVersions does the next step of erasure, which removes the noncurrent versions of the selected objects. After an
// error, which wraps ErrVersionsKept if the store is known to have versions, it may be called again.
func EraseVersions(store Store, erasure *Erasure) error {
	if eraser, hasVersions := store.(versionEraser); hasVersions {
		return eraser.eraseVersions(erasure)
	}
	erasure.IsDone = true
	return nil
}

func (s *timeoutStore) eraseVersions(erasure *Erasure) error {
	next, err := callUntilTimeout(s, nil, func() (Erasure, error) { // Each request has a timeout.
		next := *erasure
		err := EraseVersions(s.Store, &next)
		return next, err
	})
	if err == nil {
		*erasure = next
	}
	return err
}

func (b *Bucket) eraseVersions(erasure *Erasure) error {
	versions, isTruncated, err := b.listVersions(erasure.Prefix, erasure.lastName)
	if err != nil {
		// A bucket without versions need not permit or implement their listing.
		existing, readErr := b.readMetadata(erasure.EndName)
		if readErr != nil {
			return readErr
		} else if existing == nil || cmp.Or(aws.ToString(existing.VersionId), nullVersionID) == nullVersionID {
			erasure.IsDone = true
			return nil
		}
		return newErasureError(err)
	}
	erasedName := ""
	for index, version := range versions {
		if version.name >= erasure.EndName {
			isTruncated = false
			break
		}
		mayHaveVersions := !version.isLatest || isTruncated && index == len(versions)-1 // Its versions may continue.
		if version.name != erasedName && mayHaveVersions && erasure.IsSelected(version.name) {
			if err := b.eraseObjectVersions(version.name); err != nil {
				return newErasureError(err)
			}
			erasedName = version.name
		}
	}
	if erasure.IsDone = !isTruncated || len(versions) == 0; !erasure.IsDone {
		erasure.lastName = versions[len(versions)-1].name
	}
	return nil
}

func newErasureError(cause error) error {
	return fmt.Errorf("%w, so their space is not freed and their data is not erased; allow s3:ListBucketVersions and "+
		"s3:DeleteObjectVersion, or wait until their Object Lock ends: %w", ErrVersionsKept, cause)
}

// eraseObjectVersions leaves a current object. It removes the current delete marker last, since that hides the others.
func (b *Bucket) eraseObjectVersions(name string) error {
	versions, _, err := b.listVersions(name, "")
	versions = slices.DeleteFunc(versions, func(version objectVersion) bool { return version.name != name })
	for _, version := range versions {
		if err == nil && !version.isLatest {
			err = b.deleteVersion(version)
		}
	}
	if err == nil && len(versions) >= maxErasureEntryCount {
		return fmt.Errorf("%s has over %d versions; the next attempt continues", name, maxErasureEntryCount-1)
	}
	for _, version := range versions {
		if err == nil && version.isLatest && version.isDeleteMarker && version.id != nullVersionID {
			err = b.deleteVersion(version)
		}
	}
	return err
}

type objectVersion struct {
	name, id                 string
	isLatest, isDeleteMarker bool
}

// listVersions returns one page of the versions after lastName, ordered by name.
func (b *Bucket) listVersions(prefix, lastName string) (versions []objectVersion, isTruncated bool, _ error) {
	input := &s3.ListObjectVersionsInput{
		Bucket: &b.location.Bucket, Prefix: b.getKey(prefix), MaxKeys: aws.Int32(maxErasureEntryCount),
	}
	if lastName != "" {
		input.KeyMarker = b.getKey(lastName)
	}
	isValid := true
	addVersion := func(key, id *string, isLatest *bool, isDeleteMarker bool) {
		name, hasPrefix := strings.CutPrefix(aws.ToString(key), b.location.GetKeyPrefix())
		if aws.ToString(id) == "" || isLatest == nil { // A guess could remove the current object.
			isValid = false
		} else if hasPrefix && name > lastName {
			versions = append(versions, objectVersion{name, *id, *isLatest, isDeleteMarker})
		}
	}
	err := b.sendRequest(prefix, 0, func(ctx context.Context, client *s3.Client) error {
		page, err := client.ListObjectVersions(ctx, input)
		if err != nil {
			return err
		}
		for _, version := range page.Versions {
			addVersion(version.Key, version.VersionId, version.IsLatest, false)
		}
		for _, marker := range page.DeleteMarkers {
			addVersion(marker.Key, marker.VersionId, marker.IsLatest, true)
		}
		if isTruncated = aws.ToBool(page.IsTruncated); !isValid {
			return errors.New("the listing has a version without VersionId or IsLatest")
		}
		return nil
	})
	slices.SortStableFunc(versions, func(a, b objectVersion) int { return strings.Compare(a.name, b.name) })
	for index, version := range versions { // SeaweedFS lists an object from before the versioning as always latest.
		isLatestMarker := func(other objectVersion) bool {
			return other.name == version.name && other.isLatest && other.isDeleteMarker && other.id != nullVersionID
		}
		if version.id == nullVersionID && slices.ContainsFunc(versions, isLatestMarker) {
			versions[index].isLatest = false
		}
	}
	return versions, isTruncated, err
}

func (b *Bucket) deleteVersion(version objectVersion) error {
	return b.sendRequest(version.name, 0, func(ctx context.Context, client *s3.Client) error {
		_, err := client.DeleteObject(ctx,
			&s3.DeleteObjectInput{Bucket: &b.location.Bucket, Key: b.getKey(version.name), VersionId: &version.id})
		if getStatusCode(err) == http.StatusNotFound {
			return nil
		}
		return err
	})
}
