# `firth scan` misread quotes and nanoseconds

Found by the test of the fixes for files. Two quoted conditions joined by AND were taken for one value, a doubled quote stayed doubled, and digits beyond microseconds were cut off.

A doubled quote is now one, and the others are refused. Without quotes, `s=a AND t=b` is still one value, which a string may well be. Test: `ConditionsTest`.
