# Revoking the subject of a token that names none did nothing

**Found by** the test of the operator's tools. Such a token's subject is `token:ID`, by the manual and in refusals. `firth revoke subject token:ID` succeeded, and the token went on writing.

**Cause.** Ownership used the derived subject, and revocations the raw claim.

**Fix.** Both use `Credential.subjectOrId`.

**Test:** `TokensTest.revokesATokenWithoutASubjectByTheOneThatItIsKnownBy`.
