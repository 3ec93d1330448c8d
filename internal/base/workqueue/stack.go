package workqueue

// grownFrameSize makes the runtime allocate a stack of 16 KiB, which a lookup in the index or a write to a link needs.
const grownFrameSize = 8 << 10

// growStack enlarges the stack of a new goroutine while it has no frames to adjust. Otherwise the runtime would copy it
// two or three times from deep inside the task, which took 5% of a busy peer's processor time.
//
//go:noinline
func growStack() {
	var frame [grownFrameSize]byte
	retainFrame(&frame)
}

//go:noinline
func retainFrame(*[grownFrameSize]byte) {}
