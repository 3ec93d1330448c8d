package claim

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/permanode-mesh/pmesh/internal/base/codec"
	"github.com/permanode-mesh/pmesh/internal/storage/blob"
)

const (
	// KeyLock is the register of a file's lock. The author of a head is its holder. See EncodeLock.
	KeyLock Key = "lock"
	// KeyForcedUnlock is not a register. Its value is the device whose lock the claim ends against its will.
	KeyForcedUnlock Key = "forced_unlock"
)

// EncodeLock returns a value of KeyLock. isConfirmed records that other devices have agreed to the lock.
func EncodeLock(isConfirmed bool) []byte { return codec.AppendBool(nil, isConfirmed) }

// IsLockConfirmed returns the argument of EncodeLock.
func IsLockConfirmed(value []byte) bool { return bytes.HasPrefix(value, EncodeLock(true)) }

// LockLevel records what the author of a version knew of the file's lock. It precedes the rank in the order of
// concurrent versions. An edit has the level of what it replaces, and the edit of a holder has a greater one.
type LockLevel int32

// These bound the levels, so that no difference of two overflows.
const (
	MinLockLevel LockLevel = -1 << 29
	maxLockLevel LockLevel = 1 << 29
)

// Lower returns the level of a save against a known lock while a version of level l is listed. Only such a level is negative.
func (l LockLevel) Lower() LockLevel { return max(min(l, 0)-1, MinLockLevel) }

// Raise returns the level of a holder's save that follows l. A confirmed holder gets the next even level. An
// unconfirmed one stays on the odd level below it however often it saves, so it does not outrank a confirmed holder.
func (l LockLevel) Raise(isConfirmed bool) LockLevel {
	raised := max(l, 0) | 1
	if isConfirmed {
		raised++
	}
	return min(raised, maxLockLevel)
}

// SetLockLevel returns an encoded Content with the given level, which is no part of Content.
func SetLockLevel(value []byte, level LockLevel) []byte {
	if GetLockLevel(value) == level {
		return value
	}
	return replaceVarintField(value, fieldLockLevel, protowire.EncodeZigZag(int64(level)))
}

// GetLockLevel returns the level of an encoded Content. It is 0 for a file that was never locked.
func GetLockLevel(value []byte) LockLevel {
	level := protowire.DecodeZigZag(findVarintField(value, fieldLockLevel))
	return LockLevel(min(max(level, int64(MinLockLevel)), int64(maxLockLevel)))
}

// FindForcedUnlock returns the value of the claim's KeyForcedUnlock for permanode, or the zero id.
func (b *Body) FindForcedUnlock(permanode blob.Ref) (holder DeviceID) {
	for _, operation := range b.Operations {
		if operation.Key == KeyForcedUnlock && operation.Permanode == permanode && len(operation.Value) == len(holder) {
			return DeviceID(operation.Value)
		}
	}
	return holder
}
