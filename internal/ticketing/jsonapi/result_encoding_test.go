package jsonapi

import (
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"
	"time"
)

func TestResultIsEncodedAsByEncodingJSON(t *testing.T) {
	random, texts := rand.New(rand.NewSource(1)), []string{"", "A", `a"b`, `a\b`, "<&>", "\n", "é\u2028", "\xff"}
	drawText := func() string { return texts[random.Intn(len(texts))] }
	for range 1000 {
		var result Result
		for _, field := range reflect.ValueOf(&result).Elem().Fields() {
			switch {
			case random.Intn(2) == 0:
			case field.Type() == reflect.TypeFor[time.Time]():
				field.Set(reflect.ValueOf(time.Unix(int64(random.Uint32()), 0).UTC()))
			case field.Kind() == reflect.String:
				field.SetString(drawText())
			default:
				value, _ := quick.Value(field.Type(), random)
				field.Set(value)
			}
		}
		for index := range result.Seats {
			result.Seats[index] = SeatLabel{drawText(), drawText()}
		}
		if actual, expected := string(result.AppendJSON(nil)), string(appendValue(nil, result)); actual != expected {
			t.Fatalf("the encoding is %s, expected %s", actual, expected)
		}
	}
}
