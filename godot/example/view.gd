extends Node2D
## Starts a match, draws it and plays its sounds.
## Arguments after "--": a token, or none for a local match; "--bot" to watch a bot and then quit.

const Game = preload("res://game.gd")
const SEAT_COLORS: Array[Color] = [
	Color.DEEP_SKY_BLUE, Color.TOMATO, Color.LIME_GREEN, Color.ORCHID
]

var _sounds: Dictionary = {}
var _beep: AudioStreamWAV = _create_beep()
var _is_bot: bool = false

@onready var _game: Game = $Game


func _ready() -> void:
	_game.effect_started.connect(_start_sound)
	_game.effect_confirmed.connect(_finish_sound.bind(false))
	_game.effect_cancelled.connect(_finish_sound.bind(true))
	_game.leader_changed.connect(func(address: String) -> void: print("leader ", address))
	_game.desynced.connect(
		func(frame: int, _seats: PackedInt32Array) -> void: print("desync ", frame)
	)
	_game.failed.connect(func(message: String) -> void: print("failed: ", message))
	_game.ended.connect(_print_result)

	var arguments: Array = Array(OS.get_cmdline_user_args())
	_is_bot = arguments.has("--bot")
	arguments.erase("--bot")
	if arguments.is_empty():
		_game.start_local_match(4, 60, 1, [], "")
	else:
		_game.join_room(arguments[0])
	if not _is_bot and not _game.get_local_seats().is_empty():
		_game.keyboard_seat = _game.get_local_seats()[0]


func _process(_delta: float) -> void:
	queue_redraw()
	if _is_bot and _game.is_closed():
		get_tree().quit()


func _draw() -> void:
	var font: Font = ThemeDB.fallback_font
	var status: String = (
		"%s, frame %d, %d ms" % [_game.get_session_state(), _game.get_frame(), _game.get_rtt_ms()]
	)
	draw_string(font, Vector2(12, 24), "Arrow keys: reach the coin first")
	draw_string(font, Vector2(0, 24), status, HORIZONTAL_ALIGNMENT_RIGHT, 628, 16, Color.GRAY)
	if _game.state.is_empty():
		return
	draw_circle(Vector2(_game.state[0], _game.state[1]), 10, Color.GOLD)
	for seat: int in _game.get_seat_count():
		var index: int = 2 + 3 * seat
		var previous: Vector2 = Vector2(
			_game.previous_state[index], _game.previous_state[index + 1]
		)
		var current: Vector2 = Vector2(_game.state[index], _game.state[index + 1])
		var corner: Vector2 = (
			previous.lerp(current, _game.get_interpolation_factor()) - Vector2(14, 14)
		)
		var square: Rect2 = Rect2(corner, Vector2(28, 28))
		draw_rect(square, SEAT_COLORS[seat % SEAT_COLORS.size()])
		if seat == _game.keyboard_seat:
			draw_rect(square.grow(3), Color.WHITE, false, 2)
		var score: String = str(_game.state[index + 2])
		draw_string(
			font, corner + Vector2(0, 20), score, HORIZONTAL_ALIGNMENT_CENTER, 28, 16, Color.BLACK
		)


func _start_sound(id: int, effect_name: String, coin_position: Vector2) -> void:
	print("effect %d %s started" % [id, effect_name])
	var sound: AudioStreamPlayer2D = AudioStreamPlayer2D.new()
	sound.stream = _beep
	sound.position = coin_position
	sound.finished.connect(sound.queue_free)
	add_child(sound)
	sound.play()
	_sounds[id] = sound


func _finish_sound(id: int, effect_name: String, _position: Vector2, is_cancelled: bool) -> void:
	print("effect %d %s %s" % [id, effect_name, "cancelled" if is_cancelled else "confirmed"])
	if is_cancelled and is_instance_valid(_sounds[id]):
		_sounds[id].queue_free()
	_sounds.erase(id)


func _print_result(frame_count: int) -> void:
	print("state ", _game.state)
	print("ended %d %d" % [frame_count, _game._compute_checksum(_game.state)])


static func _create_beep() -> AudioStreamWAV:
	const SAMPLE_COUNT: int = 12_000
	var samples: PackedByteArray = []
	for index: int in SAMPLE_COUNT:
		samples.append(int(60.0 * sin(index * 0.14) * (SAMPLE_COUNT - index) / SAMPLE_COUNT))
	var beep: AudioStreamWAV = AudioStreamWAV.new()
	beep.data = samples
	return beep
