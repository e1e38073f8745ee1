package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"

	"tierstore.example/tierstore/client"
)

// The examples of methods assume a client from Open.
var (
	store *client.Client
	ctx   = context.Background()
)

func Example() {
	store, err := client.Open("client-0.yaml")
	if err != nil {
		log.Panic(err)
	}
	defer store.Close()

	_, err = store.PutBytes(ctx, "fares/LH400", []byte("412.00"))
	if err != nil {
		log.Panic(err)
	}
	fare, err := store.Get(ctx, "fares/LH400")
	if err != nil {
		log.Panic(err)
	}
	fmt.Printf("%s at version %d\n", fare.Data, fare.Version)
}

// A booking conflicts only with another booking of the same seat.
func ExampleClient_Commit() {
	const seat = 17
	_, err := store.Commit(ctx, client.Transaction{
		Conditions: []client.Condition{client.IfBytes("seatmaps/LH400", seat, []byte("."))},
		Mutations: []client.Mutation{
			client.Patch("seatmaps/LH400", seat, client.Bytes([]byte("X"))),
			client.Put("bookings/B17", client.Bytes([]byte("LH400 17"))),
		},
	})
	switch {
	case errors.Is(err, client.ErrUnknownOutcome):
		fmt.Println("the booking may still apply")
	case errors.Is(err, client.ErrConflict):
		fmt.Println("the seat is taken")
	case err != nil:
		fmt.Println("nothing has changed:", err)
	}
}

func ExampleClient_Update() {
	_, err := store.Update(ctx, func(tx *client.Tx) error {
		cart, err := tx.Get(ctx, "carts/42")
		if err != nil {
			return err
		}
		tx.Put("carts/42", append(cart.Data, "LH400\n"...))
		return nil
	})
	if err != nil {
		log.Panic(err)
	}
}

func ExampleClient_ListAll() {
	for entry, err := range store.ListAll(ctx, client.ListRequest{Prefix: "fares/", Delimiter: "/"}) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Println(entry.Key, entry.Size)
	}
}

func ExampleClient_OpenReader() {
	reader, err := store.OpenReader(ctx, "reports/sales.csv")
	if err != nil {
		log.Panic(err)
	}
	defer reader.Close()
	_, err = io.Copy(os.Stdout, reader)
	if err != nil {
		log.Panic(err)
	}
}
