# The slots that a pool wants
