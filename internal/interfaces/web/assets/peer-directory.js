// Finds the directories and secret files of pmesh peers in an upload, by the rules of config.IsPeerDirectory and config.IsSecretFile.

const keyFileName = 'device.key';
const companionNames = ['credentials', 'peer.lock', 'recovery.key', 'api.token'];
const secretPrefixSize = 4096;
const secretFormats = [
  { name: /^\.?(device|pending|recovery)\b.*\bkey\b/i, content: /^[\s\p{Z}\p{Cf}]*([0-9a-f][\s\p{Z}\p{Cf}]*){64}$/iu },
  { name: /^\.?api( .*)?\.token\b/i, content: /^\s*[\w+/=-]{16,}\s*$/ },
  { name: /^\.?credentials\b/i, content: /^PMM\p{Cc}/u },
  { name: /^\.?invites\b.*\.json\b/i, content: /^\{"[0-9a-f]{64}":\{"member":/ },
];

async function isSecretFile(file) {
  const format = secretFormats.find(({ name }) => name.test(file.name));
  return format?.content.test(await file.slice(0, secretPrefixSize).text());
}

/** Returns the peer directories and secret files among items, and the other items. The path "." is the selection itself. */
export async function splitSecretItems(items) {
  const paths = new Set(items.map((item) => item.path));
  const prefixes = [...paths]
    .filter((path) => `/${path}`.endsWith(`/${keyFileName}`))
    .map((path) => path.slice(0, -keyFileName.length))
    .filter((prefix) => companionNames.some((name) => paths.has(prefix + name)));
  const secretItems = prefixes.map((prefix) => ({ path: prefix.slice(0, -1) || '.' }));
  const otherItems = [];
  for (const item of items.filter(({ path }) => !prefixes.some((prefix) => path.startsWith(prefix)))) {
    (item.file && (await isSecretFile(item.file)) ? secretItems : otherItems).push(item);
  }
  return { secretItems, otherItems };
}
