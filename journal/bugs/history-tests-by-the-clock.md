# Tests of history failed at some times of day

Two tests of `HistoryTest` failed in a run at half past the hour, and passed unchanged two minutes later.
Their clock started exactly an hour behind the real one, and thinning keeps a version for each ten minutes of the clock. So a run that crossed such a mark kept a version that the tests expected to go.
`HistoryFixture` now starts on the hour. No assertion changed.
