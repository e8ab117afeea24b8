"""The judge. It sees nothing but the history, and its rules bear the numbers of testing/promises.md."""
