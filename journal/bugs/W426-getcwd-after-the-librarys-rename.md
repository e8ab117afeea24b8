# W426: `getcwd` lags behind a rename by the library

## How it showed
An independent test of clients and stores renamed a directory through the library. For 0.1 to 0.3 s after the call had returned, `getcwd` on a mount gave the old path, in three runs of three.

## Cause
By reading: `show_if_directory` does nothing for a client without an upper cache.

## What is left
All of it. No fix has been tried. It has no test yet.
