# L310: the `fsync` of an open directory hid a lost name

It had the cause and the fix of [L301](L301-answers-taken-back.md), whose entry also tells who found it, how it showed, and its test.
