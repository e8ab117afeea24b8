# State
