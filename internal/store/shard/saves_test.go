package shard_test

import (
	"bytes"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"changewatch.dev/changewatch/internal/store/codec"
	"changewatch.dev/changewatch/internal/store/shard"
)

// Every field is drawn by reflection, so one that is added to a result fails this until it is packed too.
func TestSavesComeBackWholeFromBothFormsIntoUsedRoom(t *testing.T) {
	rng := rand.New(rand.NewSource(1))
	var got shard.Saves
	for range 20 {
		drawn, _ := quick.Value(reflect.TypeFor[[]shard.Save](), rng)
		saves := drawn.Interface().([]shard.Save)
		for _, save := range saves {
			for i := range save.Batch.Results {
				save.Batch.Results[i].Timing = 0 // which only the leader hears
			}
		}
		plain, _ := codec.Marshal(saves)
		packed, _ := codec.Marshal(shard.Saves(saves))
		for _, form := range [][]byte{packed, plain, packed} {
			if err := codec.Unmarshal(form, &got); err != nil {
				t.Fatal(err)
			}
			if again, _ := codec.Marshal([]shard.Save(got)); len(saves) > 0 && !bytes.Equal(again, plain) {
				t.Fatalf("%d saves came back different", len(saves))
			}
		}
	}
}

func FuzzSaves(f *testing.F) {
	f.Add([]byte{1, 1, 'a', 1, 1, 1, 2, 4, 0, 2, 3, 0, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, packed []byte) {
		var first, second shard.Saves
		if data, _ := codec.Marshal(packed); codec.Unmarshal(data, &first) != nil || len(first) == 0 {
			return
		}
		data, _ := codec.Marshal(first)
		if err := codec.Unmarshal(data, &second); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%v came back as %v: %v", first, second, err)
		}
	})
}
