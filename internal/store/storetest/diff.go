// Package storetest compares the states of replicas.
package storetest

import (
	"fmt"
	"reflect"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/RoaringBitmap/roaring/v2/roaring64"
)

// Forms says what to compare in place of a type, such as "shard.shelf", or a field, such as "shard.State.rows".
// Each function is given a pointer to the value. A nil one leaves it out.
type Forms map[string]func(pointer any) any

// Diff returns the first difference between two values, or "". It reads private fields too, so a new one is compared until
// someone says why it need not be. Nil equals empty.
func Diff(a, b any, forms Forms) string {
	return forms.diff(reflect.ValueOf(&a).Elem(), reflect.ValueOf(&b).Elem())
}

func (f Forms) diff(a, b reflect.Value) string {
	if form, ok := f[a.Type().String()]; ok {
		return f.diffForms(form, a, b)
	}
	switch a.Kind() {
	case reflect.Pointer, reflect.Interface:
		if a.IsNil() && b.IsNil() {
			return ""
		}
		if a.IsNil() || b.IsNil() || a.Elem().Type() != b.Elem().Type() {
			return fmt.Sprintf(": %v and %v", a, b)
		}
		return f.diff(a.Elem(), b.Elem())
	case reflect.Struct:
		return f.diffStructs(addressable(a), addressable(b))
	case reflect.Slice, reflect.Array, reflect.Map:
		return f.diffItems(a, b)
	}
	if !a.Equal(b) {
		return fmt.Sprintf(": %v and %v", a, b)
	}
	return ""
}

func (f Forms) diffForms(form func(any) any, a, b reflect.Value) string {
	if form == nil {
		return ""
	}
	return Diff(form(addressable(a).Addr().Interface()), form(addressable(b).Addr().Interface()), f)
}

func (f Forms) diffStructs(a, b reflect.Value) string {
	switch a.Addr().Interface().(type) {
	case *roaring.Bitmap, *roaring64.Bitmap:
		return f.diffForms(func(set any) any { return fmt.Sprint(set) }, a, b)
	}
	for i := range a.NumField() {
		name, x, y := a.Type().Field(i).Name, exposed(a.Field(i)), exposed(b.Field(i))
		var found string
		if form, ok := f[a.Type().String()+"."+name]; ok {
			found = f.diffForms(form, x, y)
		} else {
			found = f.diff(x, y)
		}
		if found != "" {
			return "." + name + found
		}
	}
	return ""
}

func (f Forms) diffItems(a, b reflect.Value) string {
	if a.Len() != b.Len() {
		return fmt.Sprintf(": %v and %v", a, b)
	}
	if a.Kind() == reflect.Array && a.Type().Elem().Kind() == reflect.Uint8 && a.Equal(b) {
		return ""
	}
	for key, x := range a.Seq2() {
		var y reflect.Value
		if a.Kind() != reflect.Map {
			y = b.Index(int(key.Int()))
		} else if y = b.MapIndex(key); !y.IsValid() {
			return fmt.Sprintf("[%v]: only the first has it", key)
		}
		if found := f.diff(x, y); found != "" {
			return fmt.Sprintf("[%v]%s", key, found)
		}
	}
	return ""
}

func addressable(v reflect.Value) reflect.Value {
	if v.CanAddr() {
		return v
	}
	c := reflect.New(v.Type()).Elem()
	c.Set(v)
	return c
}

func exposed(field reflect.Value) reflect.Value {
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}
