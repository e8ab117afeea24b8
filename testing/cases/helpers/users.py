"""Calls by other users."""
import os, pickle, socket
from harness import child

ARTIST = 5001
OTHER = 5002


def as_user(uid, folder, function):
    """Runs the function as that user, in that folder. Returns a function that waits for its result."""
    results, result = os.pipe()

    def work():
        os.chdir(folder)
        os.setgroups([])
        os.setgid(uid)
        os.setuid(uid)
        os.write(result, pickle.dumps(function()))

    pid = child(work)
    os.close(result)

    def wait():
        with open(results, "rb") as pipe:
            answer = pipe.read()
        os.waitpid(pid, 0)
        return pickle.loads(answer)

    return wait


class Turns:
    """Lets a user's process stop until root has done something."""

    def __init__(self):
        self.root, self.user = socket.socketpair()

    def let_root_act(self):
        self.user.send(b".")
        self.user.recv(1)

    def meanwhile(self, function):
        self.root.recv(1)
        function()
        self.root.send(b".")


def shared_folder(path, mode):
    os.mkdir(path)
    os.chmod(path, mode)
