# Listing imports ended a node

**Found by** the test of the operator's tools. Sixty plans of nearly 1 MiB each took a node of 1.2 GB past its heap, again after each restart.

**Cause.** The listing kept every plan's parsed options and schema. **Fix.** It keeps only what it shows. **Test.** `test_large_plans_can_be_listed`. **Cost.** None.
