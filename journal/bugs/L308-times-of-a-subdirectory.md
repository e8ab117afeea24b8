# L308: the `fsync` of a parent missed a directory's times

It had the cause and the fix of [U10](U10-buffered-names.md), whose entry also tells who found it, how it showed, and its test.
