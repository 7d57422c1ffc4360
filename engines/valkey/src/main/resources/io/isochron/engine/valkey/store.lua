-- Every request about one copy, which is the sorted set KEYS[1]. A script is atomic, so the mark
-- that it reads is true of all else that it reads or writes. ARGV[1] names the request, and
-- KEYS[2] has the writer's token.
local copy = KEYS[1]
local mark = redis.call('ZRANGE', copy, 0, 0)[1]
local applied, floor, step = string.match(mark or '', '^#1 (%d+) (%d+) (%S+)$')
if not applied then
  return redis.error_reply('LOST')
end

local function set_mark(new_applied, new_floor, new_step)
  local new = '#1 ' .. new_applied .. ' ' .. new_floor .. ' ' .. new_step
  if new ~= mark then
    redis.call('ZADD', copy, 0, new)
    redis.call('ZREM', copy, mark)
  end
end

-- What the reply to every read begins with.
local function head()
  return {applied, floor, step, redis.call('ZRANGE', KEYS[2], 0, 0)[1] or ''}
end

local requests = {}

-- For each pair of bounds, the last member between them, or '', until they pass a size.
function requests.last()
  local found = head()
  local room = tonumber(ARGV[2])
  for i = 3, #ARGV, 2 do
    local members = redis.call('ZRANGE', copy, ARGV[i + 1], ARGV[i], 'BYLEX', 'REV', 'LIMIT', 0, 1)
    found[#found + 1] = members[1] or ''
    room = room - #found[#found]
    if room < 0 then
      break
    end
  end
  return found
end

-- The members from one place on, until a count or a size is reached.
function requests.page()
  local found = head()
  local at = redis.call('ZLEXCOUNT', copy, '-', '(' .. ARGV[2])
  local stop = math.min(redis.call('ZCARD', copy), at + ARGV[3])
  local room = tonumber(ARGV[4])
  while at < stop and room > 0 do
    local past = math.min(at + 8, stop)
    for _, member in ipairs(redis.call('ZRANGE', copy, at, past - 1)) do
      found[#found + 1] = member
      room = room - #member
    end
    at = past
  end
  return found
end

-- One step of an apply, which counts only straight after the step that it names.
local function take_step(command)
  if applied ~= ARGV[2] or step ~= ARGV[3] then
    return redis.error_reply('MOVED')
  end
  if #ARGV > 5 then
    redis.call(command, copy, unpack(ARGV, 6))
  end
  set_mark(ARGV[4], floor, ARGV[5])
  return {}
end

function requests.add()
  return take_step('ZADD')
end

function requests.undo()
  return take_step('ZREM')
end

-- Raises the floor, and removes members that it has passed.
function requests.purge()
  if tonumber(applied) < tonumber(ARGV[2]) then
    return redis.error_reply('MOVED')
  end
  for i = 3, #ARGV do
    -- Only a key's oldest member may go: without a later one, an earlier would seem to last.
    local high, low = string.byte(ARGV[i], -6, -5)
    local key = string.sub(ARGV[i], 1, 1 + 256 * high + low)
    if redis.call('ZRANGE', copy, '(' .. key, '+', 'BYLEX', 'LIMIT', 0, 1)[1] == ARGV[i] then
      redis.call('ZREM', copy, ARGV[i])
    end
  end
  set_mark(applied, tonumber(floor) < tonumber(ARGV[2]) and ARGV[2] or floor, step)
  return {}
end

return requests[ARGV[1]]()
