# `-007` and `12E3` were inferred as numbers

A lead of the test of bulk imports. They became -7 and 12000. The pattern for codes knew neither a sign before a zero nor an exponent.

They are now codes, in inference and in the check of later rows. Programs print `1.2E4`, `1e+16` or `1e16`, which stay numbers, as does a JSON number. `+49` stays one too: signed readings are common, and the value is kept.
Tests: `TwoReadingsTest.inferenceTakes`, `anInferredColumnRefusesALaterCode` and `aJsonNumberIsNoCode`.
