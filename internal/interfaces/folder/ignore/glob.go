package ignore

import (
	"strings"
)

// The Go libraries for gitignore syntax differ from git in "**", in character classes and in escapes, so
// this file has its own matcher. Like git, it matches bytes.

type tokenKind uint8

const (
	// tokenByte matches one byte that equals token.value or, if token.class is set, is in that.
	tokenByte tokenKind = iota
	// tokenInName matches any bytes but a slash.
	tokenInName
	// tokenAnything matches any bytes.
	tokenAnything
	// tokenDirectories matches nothing, or any bytes that end with a slash.
	tokenDirectories
)

type token struct {
	kind  tokenKind
	value byte
	class *byteSet
}

func (t token) matchByte(value byte) bool {
	if t.class != nil {
		return t.class.contains(value)
	}
	return t.value == value
}

type byteSet [4]uint64

func (s *byteSet) contains(value byte) bool { return s[value/64]&(1<<(value%64)) != 0 }

func (s *byteSet) addRange(first, last byte) {
	for value := int(first); value <= int(last); value++ {
		s[value/64] |= 1 << (value % 64)
	}
}

// glob is a compiled pattern. Its literal parts rule out most texts at a fraction of the cost of a match.
type glob struct {
	// head and tail are the tokens of one byte each at the two ends, and middle is the rest.
	head, middle, tail []token
	// longestLiteral is the longest run of literal bytes in middle.
	longestLiteral string
}

// compileGlob returns false for a malformed pattern, which matches nothing. "**" is special only if isForPaths is set.
func compileGlob(pattern string, isForPaths bool) (_ glob, isValid bool) {
	var tokens []token
	firstWildcard := strings.IndexAny(pattern, `*?[\`)
	for rest := pattern; rest != ""; {
		next := token{value: rest[0]}
		switch offset := len(pattern) - len(rest); rest[0] {
		case '*':
			// git compares a literal prefix apart from the rest, so the end of that counts as the start of a name.
			next.kind, rest = parseStars(rest, isForPaths && (offset == firstWildcard || pattern[offset-1] == '/'))
		case '?':
			next.class, rest = &byteSet{^uint64(1 << '/'), ^uint64(0), ^uint64(0), ^uint64(0)}, rest[1:]
		case '[':
			if next.class, rest = parseClass(rest[1:]); next.class == nil {
				return glob{}, false
			}
		case '\\':
			if len(rest) == 1 {
				return glob{}, false
			}
			next.value, rest = rest[1], rest[2:]
		default:
			rest = rest[1:]
		}
		tokens = append(tokens, next)
	}
	return splitTokens(tokens), true
}

func parseStars(text string, isAtNameStart bool) (kind tokenKind, rest string) {
	switch rest = strings.TrimLeft(text, "*"); {
	case len(text)-len(rest) == 1 || !isAtNameStart:
	case rest == "" || strings.HasPrefix(rest, `\/`):
		return tokenAnything, rest
	case rest[0] == '/':
		return tokenDirectories, rest[1:]
	}
	return tokenInName, rest
}

// namedClassRanges has the first and the last byte of each range of a POSIX character class.
var namedClassRanges = map[string]string{
	"alnum": "09AZaz", "alpha": "AZaz", "blank": "  \t\t", "cntrl": "\x00\x1f\x7f\x7f", "digit": "09", "graph": "!~",
	"lower": "az", "print": " ~", "punct": "!/:@[`{~", "space": "  \t\n\r\r", "upper": "AZ", "xdigit": "09AFaf",
}

// parseClass parses the text after "[". The class is nil if it is malformed.
func parseClass(text string) (class *byteSet, rest string) {
	class = &byteSet{}
	isNegated := strings.HasPrefix(text, "!") || strings.HasPrefix(text, "^")
	if isNegated {
		text = text[1:]
	}
	for isFirst := true; isFirst || !strings.HasPrefix(text, "]"); isFirst = false {
		var isValid bool
		if text, isValid = class.addItem(text); !isValid {
			return nil, ""
		}
	}
	for index := range class {
		if isNegated {
			class[index] = ^class[index]
		}
	}
	class[0] &^= 1 << '/'
	return class, text[1:]
}

// addItem adds the byte, range or named class at the start of text.
func (s *byteSet) addItem(text string) (rest string, isValid bool) {
	if name, hasPrefix := strings.CutPrefix(text, "[:"); hasPrefix {
		name, rest, isClosed := strings.Cut(name, "]")
		if name, isNamed := strings.CutSuffix(name, ":"); isNamed || !isClosed {
			ranges, isKnown := namedClassRanges[name]
			for ; ranges != ""; ranges = ranges[2:] {
				s.addRange(ranges[0], ranges[1])
			}
			return rest, isKnown && isClosed
		}
	}
	first, rest, isValid := cutByte(text)
	s.addRange(first, first)
	if len(rest) < 2 || rest[0] != '-' || rest[1] == ']' {
		return rest, isValid
	}
	last, rest, isValid := cutByte(rest[1:])
	s.addRange(first, last)
	return rest, isValid
}

// cutByte returns the first byte of text, which a backslash may precede.
func cutByte(text string) (value byte, rest string, isValid bool) {
	if text = strings.TrimPrefix(text, `\`); text == "" {
		return 0, "", false
	}
	return text[0], text[1:], true
}

func splitTokens(tokens []token) (compiled glob) {
	start, end := 0, len(tokens)
	for start < end && tokens[start].kind == tokenByte {
		start++
	}
	for end > start && tokens[end-1].kind == tokenByte {
		end--
	}
	compiled.head, compiled.middle, compiled.tail = tokens[:start], tokens[start:end], tokens[end:]
	var literal []byte
	for _, next := range compiled.middle {
		if next.kind == tokenByte && next.class == nil {
			literal = append(literal, next.value)
			continue
		}
		if len(literal) > len(compiled.longestLiteral) {
			compiled.longestLiteral = string(literal)
		}
		literal = literal[:0]
	}
	return compiled
}

func (g *glob) matchText(text string) bool {
	end := len(text) - len(g.tail)
	if end < len(g.head) {
		return false
	}
	for index := len(g.tail) - 1; index >= 0; index-- {
		if !g.tail[index].matchByte(text[end+index]) {
			return false
		}
	}
	for index, next := range g.head {
		if !next.matchByte(text[index]) {
			return false
		}
	}
	text = text[len(g.head):end]
	return strings.Contains(text, g.longestLiteral) && matchTokens(g.middle, text)
}

// retryPoint is a wildcard that can consume more: the index of the token after it, which is 0 if there is
// none, and the offset in the text at which it now ends.
type retryPoint struct{ tokenIndex, offset int }

// matchTokens retries only the last wildcard within a name and the last one that spans names, because an
// earlier wildcard gains nothing by consuming more. Its time is therefore polynomial for every pattern.
func matchTokens(tokens []token, text string) bool {
	var inName, acrossNames retryPoint
	for tokenIndex, offset := 0, 0; tokenIndex < len(tokens) || offset < len(text); {
		switch {
		case tokenIndex < len(tokens) && tokens[tokenIndex].kind == tokenInName:
			tokenIndex++
			inName = retryPoint{tokenIndex, offset}
		case tokenIndex < len(tokens) && tokens[tokenIndex].kind != tokenByte:
			tokenIndex++
			inName, acrossNames = retryPoint{}, retryPoint{tokenIndex, offset}
		case tokenIndex < len(tokens) && offset < len(text) && tokens[tokenIndex].matchByte(text[offset]):
			tokenIndex, offset = tokenIndex+1, offset+1
		case inName.tokenIndex > 0 && inName.offset < len(text) && text[inName.offset] != '/':
			inName.offset++
			tokenIndex, offset = inName.tokenIndex, inName.offset
		case acrossNames.tokenIndex > 0 && acrossNames.offset < len(text):
			stride := 1
			if tokens[acrossNames.tokenIndex-1].kind == tokenDirectories {
				if stride += strings.IndexByte(text[acrossNames.offset:], '/'); stride == 0 {
					return false
				}
			}
			acrossNames.offset += stride
			inName, tokenIndex, offset = retryPoint{}, acrossNames.tokenIndex, acrossNames.offset
		default:
			return false
		}
	}
	return true
}
