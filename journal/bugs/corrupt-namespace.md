# A corrupt namespace record stopped its tables' listing, and could not be set again

**Found by** the test of an operator's work, on 0.4.0. One flipped bit gave 503 for listing the namespace's tables, creating one, listing all namespaces, and the manual's repair of setting the properties.

**Cause.** The code coped with a missing record and not with a corrupt one. A swap also needs the record's ETag, which a read that fails its checksum does not give.

**Fix.** Both kinds of damage are handled alike. A change takes the ETag from a read by range, and checks that the record is still corrupt before it replaces it.

**Cost.** A dropped namespace whose record is corrupt is listed again, until it is dropped once more.

**Test:** `LostNamespaceTest`, now for a missing, a flipped and a zeroed record.
