// Maps a file name to the kind of preview that it gets.

const extensionsByType = {
  'audio/flac': 'flac',
  'audio/mp4': 'm4a',
  'audio/mpeg': 'mp3',
  'audio/ogg': 'oga ogg opus',
  'audio/wav': 'wav',
  'image/avif': 'avif',
  'image/bmp': 'bmp',
  'image/gif': 'gif',
  'image/jpeg': 'jpeg jpg',
  'image/png': 'png',
  'image/svg+xml': 'svg',
  'image/webp': 'webp',
  'text/plain': 'ale csv edl fcpxml fountain htm html json log md mhl otio srt txt vtt xml',
  'video/mp4': 'm4v mov mp4',
  'video/webm': 'mkv webm',
};
const typesByExtension = new Map(
  Object.entries(extensionsByType).flatMap(([type, extensions]) => extensions.split(' ').map((extension) => [`.${extension}`, type])),
);

export const getMediaType = (name) => typesByExtension.get(name.slice(name.lastIndexOf('.')).toLowerCase());

/** Returns "directory", "image", "video", "audio", "text" or "file". */
export function getEntryKind(entry) {
  if (entry.type === 'directory') return 'directory';
  return (entry.type === 'file' && getMediaType(entry.name)?.split('/')[0]) || 'file';
}
