# A refused write of several keys left rows

Found by the test of whole writes, in two ways. Both writes reused an ID, were refused with `id_reused`, and left the rows of a bucket to which the ID was new.

## Causes

- The Java client stopped tying a write's parts once any was acknowledged, even as a duplicate. A large part that had waited for room then went alone (8 of 8).
- After a doubling, `share_parted` did not stop a share's siblings. They were logged before the joined shares had been compared (4 of 4).

## The fix

- Only an acknowledgement of new rows unties a write, as it proves that all were logged. After a duplicate, first tries keep the token, and parts that are sent again are tied to the other unanswered ones.
- A parted share turns its new siblings back with `sibling_parted`. HTTP and Flight send them again, tied to the joined shares. The Java client holds them until the comparison is answered.

`WholeWriteTest` has both, and also a true retry whose new rows must still be written.

It costs a new error code, and a second trip for such a retry. If a Java write's parts are out under different ties, which takes a duplicate and a fault, they wait 7 s for each other.

A first version made the token from all the tied parts' tickets. The first part is sent before the others have theirs, so no write of several keys was ever complete. `DoublingTest` showed it.
