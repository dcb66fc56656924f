"""An audit of Interlock's promises that shares no code with the product. See docs/audit.md."""
