package main

import (
	"context"
	"errors"
	"testing"

	"github.com/palomar-seats/packlog/client"
	"github.com/palomar-seats/packlog/internal/ticketing/httpapi"
	"github.com/palomar-seats/packlog/internal/ticketing/jsonapi"
	"github.com/palomar-seats/packlog/reservation"
)

func TestListOfChangingShowsFailsAfterItsTimeout(t *testing.T) {
	const firstShow = 100
	cluster, createdShow := newLargeShow(t), uint32(firstShow)
	for offset := range uint32(200) {
		cluster.applyEvents(reservation.NewCreateShow(firstShow+offset, 0))
	}
	submitter := httpapi.NewQuerySubmitter(cluster)
	service := jsonapi.NewService(submitter)
	service.SetStateReader(func(ctx context.Context, _ uint32, all []reservation.Event) ([]reservation.Result, error) {
		createdShow = max(createdShow-1, 3)
		cluster.applyEvents(reservation.NewCreateShow(createdShow, 0))
		return client.NewOperations(submitter).Read(ctx, all)
	})
	if page, err := listAllShows(t.Context(), service, 0); !errors.Is(err, client.ErrNotApplied) {
		t.Errorf("%d shows and error = %v, expected ErrNotApplied", len(page.Shows), err)
	}
}
