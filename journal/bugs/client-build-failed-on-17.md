# The client could not be built on JDK 17

A trial of the manual found that its command for the Java client ended with "Unrecognized option". Maven and the tests' JVM were both given a flag that only JDK 23 and later know.
Both now ignore options that they do not know. The cost is that a mistyped one goes unnoticed.

Test: `test_the_build_starts_on_an_older_jdk` holds Maven's start. The whole build with the client's tests was run by hand.
