// Package layering has only tests. They check the module's imports against docs/architecture.md.
package layering
