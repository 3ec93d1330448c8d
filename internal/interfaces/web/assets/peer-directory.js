// Finds the directories of pmesh peers in an upload, by the rule of config.IsPeerDirectory.

const keyFileName = 'device.key';
const companionNames = ['credentials', 'peer.lock', 'recovery.key', 'api.token'];

/** Returns the peer directories among items, and the items outside of them. The path "." is the selection itself. */
export function splitPeerDirectories(items) {
  const paths = new Set(items.map((item) => item.path));
  const prefixes = [...paths]
    .filter((path) => `/${path}`.endsWith(`/${keyFileName}`))
    .map((path) => path.slice(0, -keyFileName.length))
    .filter((prefix) => companionNames.some((name) => paths.has(prefix + name)));
  return {
    peerDirectories: prefixes.map((prefix) => ({ path: prefix.slice(0, -1) || '.' })),
    otherItems: items.filter((item) => !prefixes.some((prefix) => item.path.startsWith(prefix))),
  };
}
