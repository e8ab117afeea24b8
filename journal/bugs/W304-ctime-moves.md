# W304: ctime moved by itself after `cp -a`

It had the cause and the fix of [U10](U10-buffered-names.md), whose entry also tells who found it, how it showed, and its test.

A directory's times moved by themselves too. That was [U14](U14-times-of-a-directory.md).
