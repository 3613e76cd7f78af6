# Without a locale, the command changed its arguments

**Found by** the test of the clients. Under cron, `--writer köln` wrote a file twice, `--where depot=Köln` found nothing, and an import made a table with another name.

**Cause.** The JVM decodes arguments and variables by the locale, and puts U+FFFD for what that lacks. One category that is not installed makes the whole locale ASCII.

**Fix.** `bin/firth` sets `LC_ALL=C.UTF-8` if the locale is ASCII or broken, which also mends file names and output. `ProcessText` refuses what is still undecodable, such as Latin-1 bytes.
Refusing every U+FFFD would leave a misnamed table impossible to drop, so the original bytes in `/proc` decide. Where there is no `/proc`, the character is refused.

**Test.** `test_locale.py`. **Cost.** One more small process at each start. Writer names and secrets that used to be changed now differ from what they were.
