package routeset

import "github.com/RoaringBitmap/roaring/v2"

type savedState struct {
	restamped *roaring.Bitmap
	stale     bool
}
