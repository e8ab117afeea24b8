# U2: a name was won twice after three servers had failed

It had the cause and the fix of [L301](L301-answers-taken-back.md), whose entry also tells who found it, how it showed, and its test.
