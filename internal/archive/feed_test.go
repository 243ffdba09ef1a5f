package archive_test

import (
	"github.com/palomar-seats/packlog/internal/archive"
	"github.com/palomar-seats/packlog/internal/execution/changefeed"
	"github.com/palomar-seats/packlog/internal/testsupport/feedtest"
)

func init() {
	archive.OpenFeed = func(options archive.Options, retentionBytes int64) (feedtest.Feed, *archive.Manager, error) {
		feed, err := changefeed.Open(changefeed.Options{
			Options: options, RetentionBytes: retentionBytes, MeasureAvailableBytes: func() int64 { return 1 << 40 },
		})
		if err != nil {
			return nil, nil, err
		}
		return feed, feed.Archive, nil
	}
}
