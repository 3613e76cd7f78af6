"""Programs that use Firth's own clients as docs/writing.md says."""
