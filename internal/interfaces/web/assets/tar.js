// Builds the body of PUT /v1/uploads/ID. The result refers to the files, and does not hold their bytes.

const blockSize = 512;
// A larger size does not fit a ustar header. The PAX record, which every file has, overrides it.
const maxHeaderSize = 8 ** 11 - 1;
const encoder = new TextEncoder();
// Chromium reports an mtime of 0 as its internal epoch.
const chromiumEpochMs = Date.UTC(1601, 0);

export const getModTime = (file) => new Date(file.lastModified === chromiumEpochMs ? 0 : file.lastModified);

const createPadding = (size) => new Uint8Array((blockSize - (size % blockSize)) % blockSize);

/** Returns a ustar header whose name is a placeholder for the path in a PAX record. */
function encodeHeader(typeFlag, size) {
  const header = new Uint8Array(blockSize);
  const setField = (offset, text) => header.set(encoder.encode(text), offset);
  const checksumOffset = 148;
  setField(0, 'entry');
  setField(100, '0000644');
  setField(124, Math.min(size, maxHeaderSize).toString(8).padStart(11, '0'));
  setField(checksumOffset, ' '.repeat(8));
  setField(156, typeFlag);
  setField(257, 'ustar\x0000');
  const checksum = header.reduce((sum, byte) => sum + byte, 0);
  setField(checksumOffset, `${checksum.toString(8).padStart(6, '0')}\0`);
  return header;
}

/** A PAX record starts with its length in bytes, which includes the digits of that length. */
function formatRecord(key, value) {
  const text = ` ${key}=${value}\n`;
  const textSize = encoder.encode(text).length;
  return `${textSize + String(textSize + String(textSize).length).length}${text}`;
}

/** Returns a tar archive as a Blob. Each of members is { path, file }. */
export function buildArchive(members) {
  const parts = members.flatMap(({ path, file }) => {
    const records = encoder.encode(formatRecord('path', path) + formatRecord('size', file.size) + formatRecord('mtime', (getModTime(file) / 1000).toFixed(3)));
    return [encodeHeader('x', records.length), records, createPadding(records.length), encodeHeader('0', file.size), file, createPadding(file.size)];
  });
  return new Blob([...parts, new Uint8Array(2 * blockSize)]);
}
