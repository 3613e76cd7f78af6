# A write of an older Java client is refused in part (open)

Found by the test of the fixes for changing tables. After a column was dropped, a 0.2.0 client's shares with a value for it got `conflict`, and the others were taken. That client's error names no written rows.

A node sees such a write share by share, and cannot refuse it whole. Going back to taking every share would acknowledge values and drop them, which is worse than a loud refusal. So only the message changed: it says that other buckets' rows may have been written.

Today's client [ties its shares together](version-holds-part-of-a-write.md), and is refused whole. The older one cannot be, as it does not say that there are others.
