// Compares two texts by lines, with the greedy algorithm of Myers.

// Beyond this many changed lines, the part between the common start and end counts as replaced. That bounds time and memory.
const maxEditDistance = 2000;

/** Returns the kinds ("same", "removed" or "added") of a shortest edit script, or null if it is too long. */
function computeEditScript(left, right) {
  // rows[distance][index] is the furthest index into left on the diagonal 2 * index - distance.
  const rows = [];
  const isAddition = (distance, index) => index === 0 || (index < distance && rows[distance - 1][index - 1] < rows[distance - 1][index]);
  const getStart = (distance, index) => {
    if (distance === 0) return 0;
    return isAddition(distance, index) ? rows[distance - 1][index] : rows[distance - 1][index - 1] + 1;
  };
  const traceScript = (lastDistance, lastIndex) => {
    const kinds = [];
    for (let distance = lastDistance, index = lastIndex; distance >= 0; distance--) {
      for (let count = rows[distance][index] - getStart(distance, index); count > 0; count--) kinds.push('same');
      if (distance === 0) break;
      kinds.push(isAddition(distance, index) ? 'added' : 'removed');
      if (kinds.at(-1) === 'removed') index--;
    }
    return kinds.reverse();
  };
  for (let distance = 0; distance <= maxEditDistance; distance++) {
    rows.push(new Int32Array(distance + 1));
    for (let index = 0; index <= distance; index++) {
      const diagonal = 2 * index - distance;
      let position = getStart(distance, index);
      while (position < left.length && left[position] === right[position - diagonal]) position++;
      rows[distance][index] = position;
      if (position === left.length && position - diagonal === right.length) return traceScript(distance, index);
    }
  }
  return null;
}

const splitLines = (text) => (text === '' ? [] : text.replace(/(\r\n?|\n)$/, '').split(/\r\n?|\n/));

/** Returns the lines of both texts in order, each as { kind, text, number }. Line endings are not compared. */
export function compareLines(leftText, rightText) {
  const [left, right] = [splitLines(leftText), splitLines(rightText)];
  const commonLength = Math.min(left.length, right.length);
  let prefixLength = 0;
  let suffixLength = 0;
  while (prefixLength < commonLength && left[prefixLength] === right[prefixLength]) prefixLength++;
  while (prefixLength + suffixLength < commonLength && left.at(-1 - suffixLength) === right.at(-1 - suffixLength)) suffixLength++;
  const [leftMiddle, rightMiddle] = [left, right].map((lines) => lines.slice(prefixLength, lines.length - suffixLength));
  const script = computeEditScript(leftMiddle, rightMiddle) ?? [...leftMiddle.map(() => 'removed'), ...rightMiddle.map(() => 'added')];
  let leftIndex = 0;
  let rightIndex = 0;
  return [...Array(prefixLength).fill('same'), ...script, ...Array(suffixLength).fill('same')].map((kind) => {
    if (kind !== 'added') leftIndex++;
    if (kind !== 'removed') rightIndex++;
    return kind === 'added' ? { kind, text: right[rightIndex - 1], number: rightIndex } : { kind, text: left[leftIndex - 1], number: leftIndex };
  });
}
